use crate::*;

const WOOD: Good = Good::Wood;

fn market() -> Story {
    let mut story = Story::new();
    for id in [ADA, BRAM, CORA] {
        story.set_bag(id, &[(Good::Coin, 1000), (WOOD, 100)]);
    }
    story
}

fn trade(side: Side, amount: u32, price: u32) -> Verb {
    Verb::Trade { side, good: WOOD, price, amount }
}

fn purse(story: &Story, id: u32) -> (u64, u64) {
    (story.holds(id, Good::Coin), story.holds(id, WOOD))
}

fn book(story: &Story) -> Book {
    let Record::Book(book) = story.record(story.params.book(WOOD).unwrap()) else { panic!() };
    book
}

#[test]
fn a_buyer_takes_the_cheapest_then_the_oldest_at_their_prices() {
    let mut story = market();
    story.act(ADA, trade(Side::Sell, 2, 7));
    story.act(BRAM, trade(Side::Sell, 2, 7));
    story.act(BRAM, trade(Side::Sell, 1, 5));
    let bought = story.act(CORA, trade(Side::Buy, 4, 9));
    assert!(matches!(bought, Outcome::Traded { filled: 4, coins: 26, resting: 0, .. }));
    assert_eq!([ADA, BRAM, CORA].map(|id| purse(&story, id)), [(1014, 98), (1012, 97), (974, 104)]);
}

#[test]
fn one_order_fills_one_of_two_sellers_and_the_other_waits() {
    let mut story = market();
    story.act(ADA, trade(Side::Buy, 3, 8));
    let [first, second] = [BRAM, CORA].map(|id| story.act(id, trade(Side::Sell, 3, 6)));
    assert!(matches!(first, Outcome::Traded { filled: 3, coins: 24, resting: 0, .. }));
    assert!(matches!(second, Outcome::Traded { filled: 0, resting: 3, .. }));
    assert_eq!(purse(&story, ADA), (976, 103));
}

#[test]
fn only_its_owner_cancels_an_order_and_only_once() {
    let mut story = market();
    let Outcome::Traded { order, .. } = story.act(ADA, trade(Side::Buy, 3, 8)) else { panic!() };
    let cancel = Verb::Cancel { good: WOOD, order };
    assert_eq!(story.act(BRAM, cancel.clone()), failed(Failure::NoSuchOrder));
    assert_eq!(story.act(ADA, cancel.clone()), Outcome::Cancelled { good: Good::Coin, amount: 24 });
    assert_eq!(story.act(ADA, cancel), failed(Failure::NoSuchOrder));
}

#[test]
fn trading_with_oneself_gains_nothing() {
    let mut story = market();
    story.act(ADA, trade(Side::Sell, 5, 3));
    story.act(ADA, trade(Side::Buy, 5, 9));
    assert_eq!(purse(&story, ADA), (1000, 100));
}

#[test]
fn a_flood_of_junk_pushes_out_one_better_order_and_refunds_it() {
    let mut story = market();
    for (id, price, count) in [(ADA, 5, BOOK_SIDE_MAX), (BRAM, 1, 50)] {
        for _ in 0..count {
            story.wait(1);
            story.act(id, trade(Side::Buy, 1, price));
        }
    }
    assert_eq!(book(&story).bids.len(), BOOK_SIDE_MAX);
    assert_eq!([ADA, BRAM].map(|id| purse(&story, id).0), [1000 - 31 * 5, 999]);
}
