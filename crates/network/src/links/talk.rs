//! What arrives on a link: messages for the inbox, and what links say to each other.
//!
//! A witness that has forgotten a hand-over does not know the successor's key, and may have nobody
//! else to learn it from. So it asks a caller with an unknown key for the hand-overs that it lacks.

use super::{
    Links,
    calls::End,
    link::Control,
    streams::{CONTROL, Class},
};
use crate::{Channel, envelope, moment};
use bytes::Bytes;
use hollowmere_protocol::{Epoch, Handover, decode};
use quinn_proto::{ConnectionHandle, Event, StreamEvent};
use std::{collections::BTreeSet, net::IpAddr, time::Instant};

impl Links {
    pub(super) fn serve(&mut self, handle: ConnectionHandle, now: Instant) -> Result<(), End> {
        let connection = &mut self.table[handle].connection;
        connection.handle_timeout(now);
        while let Some(event) = connection.poll_endpoint_events() {
            // The endpoint gives a drained link's handle to the next, so only `end` may say that.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(handle, event)
            {
                connection.handle_event(answer);
            }
        }
        while let Some(event) = self.table[handle].connection.poll() {
            match event {
                Event::Connected => self.handle_connected(handle)?,
                Event::ConnectionLost { reason } => return Err(reason.into()),
                Event::Stream(StreamEvent::Opened { .. }) => {
                    self.table[handle].handle_readable(None)
                }
                Event::Stream(StreamEvent::Readable { id }) => {
                    self.table[handle].handle_readable(Some(id));
                }
                _ => {}
            }
        }
        self.welcome(handle, now)?;
        for class in Class::ALL {
            while let Some((kind, message)) = self.table[handle].poll_frame(class, now)? {
                // Quotas and sizes are a stream's, so a kind counts only on its own.
                if let Some(&channel) = Channel::ALL.get(usize::from(kind))
                    && class == Class::of(channel)
                {
                    self.deliver(handle, channel, message);
                } else if (kind, class) == (CONTROL, Class::Urgent)
                    && let Ok(control) = decode(&message)
                {
                    self.handle_control(handle, control, now)?;
                }
            }
        }
        let link = &mut self.table[handle];
        link.flush()?;
        self.sent_bytes.push(link.transmit(&*self.wire, &mut self.buffer, now));
        Ok(())
    }

    /// Only the process that is talked to is heard, and only in the epochs in which it has a seat.
    fn deliver(&self, handle: ConnectionHandle, channel: Channel, message: Bytes) -> Option<()> {
        crate::probe::add(["in_votes","in_votes","in_votes","in_cuts","in_batches","in_votes","in_asks"][channel as usize], message.len() as u64);
        let link = &self.table[handle];
        let (key, process) = (link.key?, link.process()?);
        let seat = self.roster.seat_of(&key, envelope::epoch_of(&message))?;
        let is_heard = self.roster.peers[&key].contact.chosen?.1 == process && !message.is_empty();
        is_heard.then(|| self.setup.inbox.deliver(seat, channel, message))
    }

    fn handle_control(
        &mut self,
        handle: ConnectionHandle,
        control: Control,
        now: Instant,
    ) -> Result<(), End> {
        let link = &mut self.table[handle];
        match control {
            Control::Hello(_) if link.hello.is_some() => return Err(End::Breach),
            Control::Hello(hello) => {
                link.hello = Some(hello);
                let key = link.key.expect("streams open once the key is proved");
                self.choose(key, now);
            }
            Control::Unknown(epoch) => self.teach(handle, epoch)?,
            Control::Handover(handover) => {
                let from = link.connection.remote_address().ip();
                self.learn(*handover, from, now)?;
            }
            _ if link.process().is_none() => return Err(End::Breach),
            Control::Restored(count) => link.restored_by_peer = count,
            Control::Beacon(beacon) => link.beacon = Some(beacon),
            Control::Note(note) => {
                let counts = link.counts();
                self.stamps.handle_note(&mut link.stamper, note, counts, moment(now));
            }
            Control::Twin(handed) => {
                let (answer, is_proof) = self.twins.handle(handed, moment(now));
                link.tell(&Control::Beacon(answer));
                // The own seat may have another number in each epoch.
                let own = self.setup.key.public();
                let committees = self.setup.founding.committees.iter().filter(|_| is_proof);
                for seat in BTreeSet::from_iter(committees.filter_map(|it| it.witness_with(&own))) {
                    self.setup.inbox.deliver(seat, Channel::Cuts, Bytes::new());
                }
            }
        }
        Ok(())
    }

    /// Only a peer that we have dialled may ask, once, in place of its hello.
    fn teach(&mut self, handle: ConnectionHandle, known: Epoch) -> Result<(), End> {
        let link = &mut self.table[handle];
        let may_ask = link.connection.side().is_client() && link.hello.is_none();
        if !may_ask || std::mem::replace(&mut link.has_taught, true) {
            return Err(End::Breach);
        }
        let later = self.setup.founding.committees.iter().filter(|it| it.epoch() > known);
        for handover in later.filter_map(|committee| committee.handover()) {
            link.tell(&Control::Handover(Box::new(handover.clone())));
        }
        Ok(())
    }

    /// A hand-over proves itself, so it does not matter who offers it. But a caller gets no say on
    /// earlier epochs, whose keys may have leaked.
    pub(super) fn learn(
        &mut self,
        handover: Handover,
        from: IpAddr,
        now: Instant,
    ) -> Result<(), End> {
        let Self { setup, teachers, .. } = self;
        if !setup.inbox.is_chain_loaded() || !teachers.may_teach(from, moment(now)) {
            return Err(End::NoSeat);
        }
        let is_news =
            handover.certificate.header.epoch >= setup.founding.committees.newest().epoch();
        if is_news && !setup.founding.learn(handover).is_ok_and(|is_new| is_new) {
            teachers.handle_lie(from, moment(now));
            return Err(End::NoSeat);
        }
        Ok(())
    }
}
