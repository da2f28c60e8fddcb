//! An archive takes nothing that contradicts a certificate which it holds. Both then stay where they
//! are, and become the evidence of a fork.

use crate::Shared;
use crate::archive::ArchiveError;
use crate::segment::{Contents, Span};
use bytes::Bytes;
use hollowmere_protocol::{Certified, Handover, HandoverError};
use object_store::PutPayload;

impl Shared {
    /// Each hash covers the one before it, so the last tick that two segments share stands for all.
    /// What cannot be read is not compared, but is not written over either.
    pub(crate) async fn compare_segment(
        &self,
        span: Span,
        bytes: &PutPayload,
    ) -> Result<(), ArchiveError> {
        let founding = self.config.founding.clone();
        let listing = self.archive.list(span.chapter()).await.unwrap_or_else(|_| [span].into());
        let mut held = Vec::new();
        for other in listing.into_iter().filter(|it| it.first <= span.last && span.first <= it.last)
        {
            let read = self.archive.newest_in(other, span.first..=span.last, &founding).await;
            held.extend(read.ok().flatten());
        }
        if held.is_empty() {
            return Ok(());
        }
        let bytes = bytes.clone();
        let compare = move || {
            let contents = Contents::new(span, &Bytes::from(bytes), &founding);
            held.into_iter().find_map(|held| {
                let new = contents.frame(held.tick())?.certificate()?;
                let new = Some(new).filter(|new| new.header != held.header)?;
                Some([held, new.verify(&founding).ok()?])
            })
        };
        self.tasks.compute(compare).await.map_or(Ok(()), |evidence| Err(self.refuse(evidence)))
    }

    pub(crate) async fn compare_handover(&self, handover: &Handover) -> Result<(), ArchiveError> {
        let founding = &self.config.founding;
        let epoch = handover.certificate.header.epoch.next();
        if let Ok(Some(held)) = self.archive.read_handover(epoch).await
            && let Err(HandoverError::TwoChains(_)) = founding.learn(held.clone())
            && let [Ok(held), Ok(new)] =
                [&held, handover].map(|it| it.certificate.clone().verify(founding))
        {
            return Err(self.refuse([held, new]));
        }
        Ok(())
    }

    pub(crate) fn refuse(&self, evidence: [Certified; 2]) -> ArchiveError {
        let error = ArchiveError::Fork(evidence[0].tick());
        self.fork.send_modify(|fork| _ = fork.get_or_insert(evidence));
        error
    }
}
