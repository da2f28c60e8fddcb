//! What the Rust client says of a bug in the rules of Marches, and of a join that they refuse.

use hollowmere_client::{AccountOutcome, Entity, Fate, JoinError, Name, SecretKey, discover, join};
use rules::{Body, Verb, board_id, decode, encode};

#[tokio::main]
async fn main() {
    let (founding, urls) = discover(&std::env::args().nth(1).unwrap(), None).await.unwrap();
    let (key, board) = (SecretKey::from_seed(&[1; 32]), Name::entity(board_id(&founding.world)));
    let enter = |name| join(founding.clone(), urls.clone(), &key, name, |_| Ok(()));

    let mut player = enter("Dara").await.unwrap().player;
    player.name([board]).unwrap();
    let (_, fate) = player.perform(encode(&Verb::Crash)).await.unwrap();
    let Fate::Applied { outcome, .. } = fate else { panic!("{fate:?}") };
    assert_eq!(AccountOutcome::decode(&outcome), Some(AccountOutcome::RulesPanicked));
    let record = loop {
        if let Some(record) = player.next_tick().await.named.get(&board) {
            break record.clone().unwrap();
        }
    };
    assert!(matches!(decode(Entity::of_record(&record).unwrap().body), Some(Body::Board { .. })));

    assert!(matches!(enter("Raider").await, Err(JoinError::Refused)));
}
