//! What a client has opened each connection for. The bot tells that from outside, by the first thing said on it.

use hollowmere_client::{Client, LinkId};
use hollowmere_protocol::{api::Request, decode};

/// The connections that have not shown their purpose yet, each with the one that a hello would show.
#[derive(Default)]
pub struct Purposes(Vec<(LinkId, &'static str)>);

impl Purposes {
    pub fn handle_dialled(&mut self, link: LinkId, client: &Client) {
        let of_hello = match (client.place_in_line(), client.seen(), client.gateway()) {
            (Some(_), ..) => "line",
            (_, None, _) => "login",
            (.., None) => "redial",
            (.., Some(_)) => "rival",
        };
        self.0.push((link, of_hello));
    }

    pub fn handle_sent(&mut self, link: LinkId, frame: &[u8]) -> Option<&'static str> {
        let at = self.0.iter().position(|it| it.0 == link)?;
        let purpose = match decode(frame).ok()? {
            Request::Hello(_) => self.0[at].1,
            Request::Ping(_) => "probe",
            Request::Submit(_) => "courier",
            Request::Inquire(_) => "fates",
            _ => return None,
        };
        self.0.swap_remove(at);
        Some(purpose)
    }

    pub fn handle_closed(&mut self, link: LinkId) -> Option<&'static str> {
        self.0.extract_if(.., |it| it.0 == link).next().map(|_| "unopened")
    }
}
