//! Outlines and pieces of a heavy tick, and the requests for them.

use super::{Script, honest::HONEST};
use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::FutureExt;
use hollowmere_history::{Archive, Config, Fetch, History};
use hollowmere_network::Peers;
use hollowmere_protocol::{
    Action, Header, Receipt, Receipts, Tick, TickRecord, encode, keys::PublicKey,
};
use hollowmere_testing::{Deed, replica};
use parking_lot::Mutex;
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

/// Three pieces.
static HEAVY: LazyLock<Arc<TickRecord>> = LazyLock::new(|| {
    let key = PublicKey([1; 32]);
    let deed = |citizen| Deed { citizen, key, sequence: 0, expiry: 1, verb: vec![1; 200] };
    let inputs = replica::inputs((0..1_700).map(deed));
    let receipt = |it: &Action| (it.citizen, Receipt::new(it, Bytes::from_static(b"ok")));
    let (receipts, first) =
        (Receipts::new(inputs.iter().take(9).map(receipt)), HONEST.founding.first_header());
    let (tick, previous) = (Tick(1), first.state_hash());
    let header =
        Header { tick, previous, inputs: inputs.root(), receipts: receipts.root(), ..first };
    Arc::new(TickRecord::new(HONEST.committee.certificate(header, 0..3), inputs, &receipts))
});

/// A guess at the tick's inputs may be false, but what is then fetched is true.
pub fn pieces(mut script: Script) {
    let (is_honest, guesses) = (script.is_over(), script.byte() < 128);
    let script = Arc::new(Mutex::new(script.0.to_vec()));
    deterministic::Runner::seeded(0).start(|context| async move {
        let open = async |name: &'static str| {
            let config = Config::new(HONEST.founding.clone(), Archive::memory());
            let config = Config { partition: name.into(), ..config };
            History::open(context.child(name), config).await.unwrap()
        };
        let (source, follower) = (open("source").await, open("follower").await);
        source.append(HEAVY.clone()).await.unwrap();
        let peers = |is_ahead: bool| {
            let (script, source) = (script.clone(), source.clone());
            Peers::new(0..3, move |_, _, request| {
                let (script, source) = (script.clone(), source.clone());
                async move {
                    let request = Script::resume(&script, |script| script.spoil(&request));
                    let answer = if is_ahead {
                        source.answer_ahead(&request, Some(HEAVY.inputs.clone().into())).await?
                    } else {
                        source.answer(request.into()).await
                    };
                    Some(Script::resume(&script, |script| script.spoil(&answer)).into())
                }
            })
        };
        if guesses {
            let guess = follower.guesser(&peers(true)).ask(0, Tick(1), 10 << 20).await;
            assert!(!is_honest || guess.is_some_and(|it| it.concat() == encode(&HEAVY.inputs)));
        }
        let mut fetch: Fetch = follower.fetch(&peers(false), Tick(1));
        context.sleep(Duration::from_secs(1)).await;
        match fetch.next().now_or_never() {
            Some(record) => {
                assert_eq!(record.certificate.header, HEAVY.certificate.header);
                assert!(record.inputs == HEAVY.inputs && record.outcomes == HEAVY.outcomes);
            }
            None => assert!(!is_honest),
        }
    });
}
