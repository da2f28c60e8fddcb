//! The way round ponds and boulders. The rules walk in straight legs only.

use hollowmere_rules::{AREA_TILES, Params, Tile, Walk, terrain};
use std::collections::HashSet;

/// A way is sought as far around the walker as it can ever see.
const SEARCH_TILES: u32 = 2 * AREA_TILES;
const STEPS: [(i16, i16); 8] =
    [(1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (1, -1), (-1, 1), (-1, -1)];

/// The target of the next move on a shortest way to `goal`, or to the nearest tile that can be
/// reached. `None` on arrival.
pub fn next_leg(params: &Params, from: Tile, goal: Tile) -> Option<Tile> {
    let gap = |a: u16, b: u16| u64::from(a.abs_diff(b)).pow(2);
    let gap = |tile: Tile| gap(tile.x, goal.x) + gap(tile.y, goal.y);
    // A breadth-first search. Each tile is kept with the place of the one before it.
    let (mut queue, mut seen) = (vec![(from, None)], HashSet::from([(from.x, from.y)]));
    let mut nearest = 0;
    for place in 0.. {
        let Some(&(tile, _)) = queue.get(place) else { break };
        if gap(tile) < gap(queue[nearest].0) {
            nearest = place;
        }
        if tile == goal || tile.distance(from) >= SEARCH_TILES {
            break;
        }
        for next in STEPS.map(|(dx, dy)| tile.offset(dx, dy)) {
            if terrain(params, next).is_open() && seen.insert((next.x, next.y)) {
                queue.push((next, Some(place)));
            }
        }
    }
    let way_back = std::iter::successors(Some(nearest), |&place| queue[place].1);
    let is_straight = |&to: &Tile| Walk::plan(params, from, to, 0).is_some_and(|it| it.to == to);
    way_back.map(|place| queue[place].0).find(is_straight)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::WorldParams;

    #[test]
    fn legs_lead_to_every_open_tile_and_to_the_shore_of_any_other() {
        let params = Params(WorldParams::derive(3, 60, 800, 1));
        let mut detours = 0;
        for tile in (0..64 * 64).step_by(7) {
            let (mut here, goal) = (Tile { x: 16, y: 16 }, Tile { x: tile % 64, y: tile / 64 });
            for legs in 0.. {
                let Some(to) = next_leg(&params, here, goal) else { break };
                assert!(legs < 12, "the way to {goal:?} does not end");
                detours += usize::from(to != goal && here.distance(goal) < 20);
                here = Walk::plan(&params, here, to, 0).unwrap().to;
            }
            assert!(here.distance(goal) <= if terrain(&params, goal).is_open() { 0 } else { 4 });
        }
        assert!(detours > 10);
    }
}
