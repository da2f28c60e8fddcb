//! A notice as the JSON that chat services take. Whoever has the URL can post there, so no error or log shows it.

use std::{convert::Infallible, fmt, str::FromStr, time::Duration};

use anyhow::{anyhow, ensure};
use hollowmere_network::Resolver;
use hollowmere_protocol::{Domain, Founding, Hash};
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Concern, Subject};
use crate::{
    output::advised,
    remote::{http_client, is_url, without_passwords},
};

const PATIENCE: Duration = Duration::from_secs(30);
/// For each of a notice's two parts. Discord refuses a text of over 2,000.
const PART_CHARS_MAX: usize = 800;

/// Parsing it cannot fail, since a parser's error would quote it.
#[derive(Clone, PartialEq, Deserialize)]
pub struct SecretUrl(String);

impl SecretUrl {
    /// `None` if it is empty.
    pub fn check(self) -> anyhow::Result<Option<Self>> {
        let url = self.0.trim();
        ensure!(
            url.is_empty() || is_url(url) && reqwest::Url::parse(url).is_ok(),
            "`notify_url` is not a URL like https://HOST/PATH"
        );
        Ok((!url.is_empty()).then(|| Self(url.into())))
    }
}

impl FromStr for SecretUrl {
    type Err = Infallible;

    fn from_str(url: &str) -> Result<Self, Infallible> {
        Ok(Self(url.into()))
    }
}

impl fmt::Debug for SecretUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("***")
    }
}

pub enum Notice {
    /// The first that a URL gets, which shows its operator that it works.
    Greeting,
    Begun(Subject, Concern),
    Over(Subject),
}

/// The webhook is up, and does not want this notice. A chat's filter may dislike its words.
#[derive(Debug)]
pub struct Refused(StatusCode);

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it answers {}", self.0)
    }
}

impl std::error::Error for Refused {}

pub struct Webhook {
    client: reqwest::Client,
    url: SecretUrl,
    world: Hash,
    /// The world's name and the node's, since operators may share a channel.
    sender: String,
}

impl Webhook {
    pub fn new(url: &SecretUrl, founding: &Founding, name: Option<String>) -> anyhow::Result<Self> {
        let name = name.unwrap_or_else(|| "a follower".into());
        Ok(Self {
            client: http_client(Resolver::system(), url.0.starts_with("https://"))?,
            url: url.clone(),
            world: founding.id(),
            sender: inert(&format!("{}, {name}", founding.name)),
        })
    }

    /// Tells this URL and world from others, and gives nothing away.
    pub fn id(&self) -> Hash {
        Domain::named("hollowmere/webhook").hash_encoded(&(self.world, &self.url.0))
    }

    /// Posts these in turn until the webhook takes one, and returns that. Only a refusal leads on to the next.
    pub async fn post_one_of(&self, notices: Vec<Notice>) -> anyhow::Result<Notice> {
        let mut failure = anyhow!("there is no notice");
        for notice in notices {
            match self.post(&notice).await {
                Ok(()) => return Ok(notice),
                Err(error) if error.is::<Refused>() => failure = error,
                Err(error) => return Err(error),
            }
        }
        Err(failure)
    }

    async fn post(&self, notice: &Notice) -> anyhow::Result<()> {
        let request = self.client.post(&self.url.0).timeout(PATIENCE).json(&self.body(notice));
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        let is_busy = matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS);
        ensure!(is_busy || !status.is_client_error(), Refused(status));
        ensure!(status.is_success(), "it answers {status}");
        Ok(())
    }

    fn body(&self, notice: &Notice) -> Value {
        const GREETING: &str =
            "This node will post halts, needed vouches, failing disks and open votes here";
        let (event, is_over, what, next_step) = match notice {
            Notice::Greeting => ("greeting", false, inert(GREETING), None),
            Notice::Begun(subject, Concern { what, next_step }) => {
                (subject.event(), false, inert(what), Some(inert(next_step)))
            }
            Notice::Over(subject) => (subject.event(), true, inert(&subject.ending()), None),
        };
        let next = next_step.as_ref().map(|step| format!(" Next: {step}.")).unwrap_or_default();
        let text = format!("{}: {what}.{next}", self.sender);
        // Slack and Mattermost show `text`, and Discord shows `content`.
        json!({
            "text": text, "content": text,
            "event": event, "over": is_over, "next_step": next_step, "world": self.world,
        })
    }
}

/// Other operators have chosen some of these words, and a chat must take none for a mention or a labelled link.
fn inert(text: &str) -> String {
    let text = advised(format_args!("{}", without_passwords(text)));
    let plain = |letter: char| match letter {
        '@' => '＠',
        '<' => '‹',
        '>' => '›',
        '[' => '［',
        ']' => '］',
        _ if letter.is_control() => ' ',
        _ => letter,
    };
    text.chars().take(PART_CHARS_MAX).map(plain).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_s_words_mention_nobody_and_no_secret_is_shown() {
        assert_eq!(inert("@all <!here>\n[a](b)"), "＠all ‹!here› ［a］(b)");
        assert!(!inert("s3://name:secret@bucket").contains("secret"));
        let url = SecretUrl::from_str("chat.example/secret").unwrap();
        assert!(!format!("{url:?} {:#}", url.clone().check().unwrap_err()).contains("secret"));
    }
}
