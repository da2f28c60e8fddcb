//! All that the world is made of: goods, recipes, resources, creatures, regions and quests.
//!
//! This file is the only source. A test writes the page's copy and the tables of `docs/reference/rules.md`
//! from it. A row's place is its tag on the wire, so rows are only ever appended, each with the
//! version of the rules that adds it, and a row never changes once a world has used it.

use serde::{Serialize, Serializer};

/// Makes an enum with one variant for each row, and `row()` to look the row up.
macro_rules! table {
    ($(#[$about:meta])* $name:ident: $row:ty { $($variant:ident => $value:expr,)* }) => {
        data! {
            $(#[$about])*
            #[derive(Copy, PartialOrd, Ord)]
            pub enum $name { $($variant),* }
        }

        impl $name {
            pub const ALL: [$name; [$($name::$variant),*].len()] = [$($name::$variant),*];

            pub fn row(self) -> &'static $row {
                match self { $($name::$variant => &const { $value }),* }
            }
        }
    };
}

data! {
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Skill { Woodcraft, Mining, Herbalism, Crafting, Combat }

    #[derive(Copy)]
    pub enum Slot { Tool, Weapon, Armour }
}

impl Skill {
    pub const ALL: [Skill; 5] = [Woodcraft, Mining, Herbalism, Crafting, Combat];
}

type Amounts = &'static [(Good, u64)];

fn as_map<S: Serializer>(amounts: &Amounts, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(amounts.iter().copied())
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct GoodRow {
    pub title: &'static str,
    /// For a client that has no picture of it.
    pub colour: &'static str,
    /// A fair price in coins. Mending gear from nothing costs this much.
    pub worth: u32,
    /// How much one adds to a house.
    pub builds: u32,
    /// A remedy is used up in place of fainting, and leaves this much health.
    pub heals: u8,
    pub gear: Option<GearRow>,
    pub since: u32,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct GearRow {
    pub slot: Slot,
    pub tier: u8,
    /// The least level to wear it: of crafting for a tool, and otherwise of combat.
    pub level: u8,
    /// A tool's extra yield in quarters, a weapon's extra blow, or what armour takes off a blow.
    pub power: u8,
    pub uses: u16,
}

const fn good(title: &'static str, colour: &'static str, worth: u32) -> GoodRow {
    GoodRow { title, colour, worth, builds: 0, heals: 0, gear: None, since: 1 }
}

impl GoodRow {
    const fn builds(self, builds: u32) -> Self {
        Self { builds, ..self }
    }

    const fn heals(self, heals: u8) -> Self {
        Self { heals, ..self }
    }

    const fn gear(self, slot: Slot, [tier, level, power]: [u8; 3], uses: u16) -> Self {
        Self { gear: Some(GearRow { slot, tier, level, power, uses }), ..self }
    }

    const fn since(self, since: u32) -> Self {
        Self { since, ..self }
    }
}

use Good as G;
use Skill::*;
use Slot::{Armour, Weapon};

// Gear has its [tier, level, power], and then its uses.
table! {
    /// What a citizen can own.
    Good: GoodRow {
        Coin => good("Coin", "#e8c14a", 1),
        Wood => good("Wood", "#9a6a3c", 4).builds(1),
        Stone => good("Stone", "#9aa0a6", 4).builds(1),
        Ore => good("Iron ore", "#b0714f", 8),
        Herb => good("Herb", "#5fae58", 5),
        Hide => good("Hide", "#b98d5c", 8),
        Plank => good("Plank", "#d1a568", 10).builds(3),
        Brick => good("Brick", "#b85c44", 10).builds(3),
        Iron => good("Iron bar", "#8d99a6", 22),
        Salve => good("Salve", "#8fd6a0", 12).heals(30),
        Tool => good("Flint mattock", "#8a8577", 22).gear(Slot::Tool, [1, 1, 2], 200),
        Sword => good("Iron sword", "#aab4bf", 150).gear(Weapon, [2, 5, 5], 600),
        Cloak => good("Hide cloak", "#8a5f3a", 28).gear(Armour, [1, 1, 1], 200),
        Club => good("Cudgel", "#7d5630", 22).gear(Weapon, [1, 1, 2], 200),
        IronTool => good("Iron mattock", "#aab4bf", 120).gear(Slot::Tool, [2, 5, 4], 600),
        Oak => good("Heart oak", "#6e4a26", 8).builds(2),
        Pelt => good("Pelt", "#7d8087", 14),
        Jerkin => good("Wolfskin jerkin", "#666a73", 250).gear(Armour, [2, 7, 3], 600),
        Coal => good("Coal", "#33343a", 10),
        Steel => good("Steel bar", "#c4d3e0", 55),
        SteelTool => good("Steel mattock", "#c4d3e0", 500).gear(Slot::Tool, [3, 12, 6], 1500),
        SteelSword => good("Steel longsword", "#dce8f2", 800).gear(Weapon, [3, 13, 9], 1500),
        Mail => good("Steel mail", "#b4c2cf", 1000).gear(Armour, [3, 15, 5], 1500),
        Moonwort => good("Moonwort", "#b9c8ff", 10),
        Elixir => good("Moon elixir", "#8f9bff", 40).heals(80),
        Bogwood => good("Bogwood", "#3b3530", 14).builds(4),
        StarOre => good("Star ore", "#6d5bd0", 20),
        StarSteel => good("Starsteel bar", "#9d8cff", 110),
        Scale => good("Drake scale", "#c8472f", 40),
        StarTool => good("Star mattock", "#9d8cff", 1500).gear(Slot::Tool, [4, 20, 8], 3000),
        StarBlade => good("Starblade", "#b9adff", 2500).gear(Weapon, [4, 21, 15], 3000),
        ScaleMail => good("Drakescale coat", "#c8472f", 3000).gear(Armour, [4, 23, 8], 3000),
        Tusk => good("Troll tusk", "#e6dcc0", 60),
        TrollMaul => good("Troll maul", "#d8cba6", 900).gear(Weapon, [3, 11, 12], 800),
        WyrmTooth => good("Wyrm tooth", "#d9fff4", 400),
        Wyrmbane => good("Wyrmbane", "#5ff0c8", 6000).gear(Weapon, [5, 25, 22], 6000),
        WovenCloak => good("Woven cloak", "#4f9a63", 40).gear(Armour, [1, 1, 2], 150).since(2),
    }
}

/// Every recipe makes one of its good at a time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RecipeRow {
    pub makes: Good,
    /// Of crafting.
    pub level: u8,
    pub xp: u32,
    /// Each good at most once. Coins are the forge's fee.
    #[serde(serialize_with = "as_map")]
    pub takes: Amounts,
    pub since: u32,
}

const fn recipe(makes: Good, level: u8, xp: u32, takes: Amounts) -> RecipeRow {
    RecipeRow { makes, level, xp, takes, since: 1 }
}

table! {
    Recipe: RecipeRow {
        Plank => recipe(G::Plank, 1, 6, &[(G::Wood, 2)]),
        Brick => recipe(G::Brick, 1, 6, &[(G::Stone, 2)]),
        Iron => recipe(G::Iron, 3, 14, &[(G::Wood, 1), (G::Ore, 2)]),
        Salve => recipe(G::Salve, 1, 6, &[(G::Herb, 2)]),
        Tool => recipe(G::Tool, 1, 15, &[(G::Stone, 2), (G::Plank, 1)]),
        Sword => recipe(G::Sword, 6, 80, &[(G::Coin, 20), (G::Plank, 2), (G::Iron, 5)]),
        Cloak => recipe(G::Cloak, 2, 20, &[(G::Hide, 3)]),
        Club => recipe(G::Club, 1, 15, &[(G::Plank, 2)]),
        IronTool => recipe(G::IronTool, 5, 60, &[(G::Coin, 10), (G::Plank, 2), (G::Iron, 4)]),
        Jerkin => recipe(G::Jerkin, 7, 120, &[(G::Coin, 40), (G::Hide, 6), (G::Pelt, 12)]),
        Steel => recipe(G::Steel, 10, 60, &[(G::Iron, 1), (G::Oak, 1), (G::Coal, 2)]),
        SteelTool => recipe(G::SteelTool, 12, 300, &[(G::Coin, 100), (G::Oak, 6), (G::Steel, 6)]),
        SteelSword => recipe(G::SteelSword, 13, 500, &[(G::Coin, 200), (G::Steel, 11)]),
        Mail => recipe(G::Mail, 15, 700, &[(G::Coin, 250), (G::Pelt, 8), (G::Steel, 12)]),
        Elixir => recipe(G::Elixir, 9, 36, &[(G::Salve, 1), (G::Moonwort, 3)]),
        StarSteel => recipe(G::StarSteel, 19, 110, &[(G::Coal, 2), (G::Bogwood, 2), (G::StarOre, 3)]),
        StarTool => recipe(G::StarTool, 20, 900, &[(G::Coin, 500), (G::StarSteel, 9)]),
        StarBlade => recipe(G::StarBlade, 21, 1500, &[(G::Coin, 900), (G::StarSteel, 15)]),
        ScaleMail => recipe(G::ScaleMail, 22, 2000, &[(G::Coin, 900), (G::StarSteel, 6), (G::Scale, 40)]),
        TrollMaul => recipe(G::TrollMaul, 10, 600, &[(G::Coin, 100), (G::Oak, 20), (G::Tusk, 10)]),
        Wyrmbane => recipe(G::Wyrmbane, 23, 5000, &[(G::Coin, 2000), (G::StarBlade, 1), (G::WyrmTooth, 5)]),
        PedlarsSalve => recipe(G::Salve, 1, 0, &[(G::Coin, 20)]),
        WovenCloak => RecipeRow { since: 2, ..recipe(G::WovenCloak, 1, 20, &[(G::Herb, 6)]) },
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ResourceRow {
    pub title: &'static str,
    pub gives: Good,
    pub skill: Skill,
    pub level: u8,
    /// For each one gathered.
    pub xp: u8,
    pub stock_max: u8,
    /// How long one of its stock takes to grow back.
    pub regrowth_ticks: u8,
    /// The creature with the next id, which strikes at gatherers for as long as it lives.
    pub guard: Option<CreatureKind>,
    pub since: u32,
}

const fn resource(
    title: &'static str,
    (gives, skill): (Good, Skill),
    [level, xp, stock_max, regrowth_ticks]: [u8; 4],
    guard: Option<CreatureKind>,
) -> ResourceRow {
    ResourceRow { title, gives, skill, level, xp, stock_max, regrowth_ticks, guard, since: 1 }
}

use CreatureKind::*;

// The numbers are [level, xp, stock_max, regrowth_ticks].
table! {
    ResourceKind: ResourceRow {
        Tree => resource("Tree", (G::Wood, Woodcraft), [1, 4, 8, 2], None),
        Quarry => resource("Quarry", (G::Stone, Mining), [1, 4, 8, 2], None),
        Vein => resource("Iron vein", (G::Ore, Mining), [1, 5, 5, 4], None),
        Herbs => resource("Herbs", (G::Herb, Herbalism), [1, 4, 5, 2], None),
        Oak => resource("Old oak", (G::Oak, Woodcraft), [5, 6, 30, 2], Some(Boar)),
        Seam => resource("Coal seam", (G::Coal, Mining), [10, 8, 30, 2], Some(Bear)),
        Moonwort => resource("Moonwort", (G::Moonwort, Herbalism), [7, 8, 30, 2], Some(Wolf)),
        Bogwood => resource("Sunken trunk", (G::Bogwood, Woodcraft), [16, 11, 30, 2], Some(Wight)),
        Starfall => resource("Fallen star", (G::StarOre, Mining), [19, 13, 30, 2], Some(Drake)),
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CreatureRow {
    pub title: &'static str,
    /// The level of combat that it suits. One that takes a party admits nobody below it.
    pub level: u8,
    /// Its hardest blow.
    pub strength: u8,
    /// For each point of a wound.
    pub xp: u8,
    pub health_max: u16,
    /// What its whole health is worth. Each blow earns its share.
    pub coins: u16,
    pub drops: Good,
    pub drop_count: u16,
    pub respawn_ticks: u16,
    /// How many citizens must be fighting it before it can be wounded.
    pub party: u8,
    pub since: u32,
}

const fn creature(
    title: &'static str,
    [level, strength, xp]: [u8; 3],
    [health_max, coins, respawn_ticks]: [u16; 3],
    (drops, drop_count): (Good, u16),
) -> CreatureRow {
    let (party, since) = (1, 1);
    CreatureRow {
        title,
        level,
        strength,
        xp,
        health_max,
        coins,
        drops,
        drop_count,
        respawn_ticks,
        party,
        since,
    }
}

impl CreatureRow {
    const fn party(self, party: u8) -> Self {
        Self { party, ..self }
    }
}

// The numbers are [level, strength, xp] and [health_max, coins, respawn_ticks].
table! {
    CreatureKind: CreatureRow {
        Hare => creature("Hare", [1, 1, 1], [12, 2, 8], (G::Hide, 1)),
        Boar => creature("Boar", [3, 4, 1], [30, 6, 16], (G::Hide, 2)),
        Wolf => creature("Wolf", [6, 7, 2], [60, 14, 24], (G::Pelt, 1)),
        Bear => creature("Bear", [10, 11, 2], [110, 30, 40], (G::Pelt, 3)),
        Golem => creature("Crag golem", [14, 14, 2], [160, 48, 40], (G::Coal, 6)),
        Wight => creature("Bog wight", [17, 18, 3], [180, 60, 60], (G::Moonwort, 5)),
        Drake => creature("Cinder drake", [21, 24, 3], [300, 110, 60], (G::Scale, 1)),
        Troll => creature("Bridge troll", [9, 14, 3], [900, 450, 100], (G::Tusk, 4)).party(2),
        Wyrm => creature("Hollow Wyrm", [25, 40, 4], [9000, 6000, 500], (G::WyrmTooth, 9)).party(3),
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct RegionRow {
    pub title: &'static str,
    pub colour: &'static str,
    /// Each list is drawn from evenly, so a kind that is named twice is twice as common.
    pub resources: &'static [ResourceKind],
    /// Guarded resources, which are up to a quarter of all.
    pub prizes: &'static [ResourceKind],
    pub creatures: &'static [CreatureKind],
    /// Each area has one of these.
    pub lair: Option<CreatureKind>,
    pub since: u32,
}

const fn region(
    (title, colour): (&'static str, &'static str),
    [resources, prizes]: [&'static [ResourceKind]; 2],
    creatures: &'static [CreatureKind],
    lair: Option<CreatureKind>,
) -> RegionRow {
    RegionRow { title, colour, resources, prizes, creatures, lair, since: 1 }
}

use ResourceKind::*;

table! {
    Region: RegionRow {
        Meadow => region(
            ("The Meadows", "#79b55c"),
            [&[Tree, Tree, Tree, Quarry, Quarry, Herbs, Herbs, Vein], &[]],
            &[Hare, Hare, Hare, Boar, Boar, Wolf], None),
        Greenwood => region(
            ("Greenwood", "#3f8248"),
            [&[Tree, Tree, Tree, Tree, Herbs, Quarry], &[Oak]],
            &[Hare, Boar, Wolf, Wolf, Bear], None),
        Highlands => region(
            ("The Highlands", "#9aa58c"),
            [&[Quarry, Quarry, Vein, Vein, Vein, Tree], &[Seam]],
            &[Hare, Hare, Boar, Wolf, Golem, Golem], Some(Troll)),
        Fen => region(
            ("Mirefen", "#56806f"),
            [&[Herbs, Herbs, Herbs, Tree, Quarry], &[Moonwort, Moonwort, Bogwood]],
            &[Hare, Hare, Boar, Boar, Wight], None),
        Ashlands => region(
            ("The Ashlands", "#80685f"),
            [&[Quarry, Quarry, Vein, Tree], &[Starfall, Starfall, Seam]],
            &[Hare, Boar, Boar, Wolf, Golem, Drake], None),
        Hollow => region(
            ("The Hollow", "#5a5580"),
            [&[Tree, Quarry, Herbs, Vein], &[Moonwort, Bogwood, Starfall]],
            &[Hare, Boar, Wolf, Wolf, Wight, Drake], Some(Wyrm)),
    }
}

/// The first seven count what the citizen does while it has the quest. The rest ask how things stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "type", content = "of")]
pub enum Goal {
    Walk,
    Say,
    Deposit,
    Trade,
    Gather(Good),
    Craft(Good),
    /// Counts the points of wounds, so that nobody needs the last blow.
    Wound(CreatureKind),
    /// Have this in its slot, or a higher tier.
    Wear(Good),
    Visit(Region),
    Level(Skill),
    /// Hand these over.
    Bring(Good),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct QuestRow {
    pub title: &'static str,
    pub text: &'static str,
    pub goal: Goal,
    pub count: u16,
    #[serde(serialize_with = "as_map")]
    pub reward: Amounts,
    pub since: u32,
}

const fn quest(
    title: &'static str,
    (goal, count): (Goal, u16),
    reward: Amounts,
    text: &'static str,
) -> QuestRow {
    QuestRow { title, text, goal, count, reward, since: 1 }
}

use Goal::*;

// An early reward is less than the same strokes earn a veteran, so fresh citizens are no mint.
table! {
    /// One line, taken in order. The first twelve are the tutorial.
    Quest: QuestRow {
        FirstSteps => quest("First steps", (Walk, 1), &[],
            "Welcome to Hollowmere. I am Maud, the reeve. Walk a little, and find your feet."),
        Firewood => quest("Firewood", (Gather(G::Wood), 6), &[],
            "The nights are cold since the mere went dark. Gather wood from a tree."),
        Sawdust => quest("Sawdust", (Craft(G::Plank), 3), &[],
            "Logs burn, but planks build. Craft three."),
        Flint => quest("Flint", (Gather(G::Stone), 4), &[(G::Coin, 3)],
            "Break some stone from a quarry. You will want an edge."),
        ProperTool => quest("A proper tool", (Wear(G::Tool), 1), &[],
            "Craft a flint mattock and put it on. With a tool you gather more, until it wears out."),
        StoutStick => quest("A stout stick", (Wear(G::Club), 1), &[],
            "Craft a cudgel and put it on. Not all that lives here is friendly."),
        CabbageThieves => quest("Cabbage thieves", (Wound(Hare), 60), &[(G::Coin, 8)],
            "Hares are in my cabbages. Every blow earns its share of the loot, not only the last."),
        SomethingWarm => quest("Something warm", (Wear(G::Cloak), 1), &[],
            "Three hides make a cloak, which softens blows. Craft one and put it on."),
        GoodManners => quest("Good manners", (Say, 1), &[],
            "Greet your neighbours. One day you will need two of them."),
        Simples => quest("Simples", (Craft(G::Salve), 8), &[(G::Coin, 8)],
            "Gather herbs and craft salves. One in your bag is used by itself when you would faint."),
        RainyDay => quest("For a rainy day", (Deposit, 1), &[],
            "Who faints loses a tenth of the coins in the bag. Put something in the bank."),
        MarketDay => quest("Market day", (Trade, 1), &[],
            "Offer something on the market, or bid for it. All prices there are other people's."),
        Tuskers => quest("Tuskers", (Wound(Boar), 450), &[(G::Coin, 30)],
            "Something has driven the boars out of the woods, and they hit back. Watch your health."),
        Smelter => quest("The smelter", (Craft(G::Iron), 20), &[(G::Coin, 30)],
            "Mine ore from iron veins and smelt it. All that you craft raises your level."),
        IronAge => quest("Iron in hand", (Wear(G::IronTool), 1), &[(G::Salve, 3)],
            "An iron mattock doubles what you gather. Worn gear can be mended, for coins."),
        IntoTheWoods => quest("Into the woods", (Visit(Region::Greenwood), 1), &[],
            "Travel west by waystone, to Greenwood, and see what frightened the boars."),
        HeartOfOak => quest("Heart of oak", (Bring(G::Oak), 120), &[(G::Coin, 80)],
            "We need a palisade. Each old oak has a boar beside it: slay it first, or bear its tusks."),
        ColdIron => quest("Cold iron", (Wear(G::Sword), 1), &[(G::Salve, 5)],
            "It was wolves. Forge an iron sword before you meet them."),
        ThePack => quest("The pack", (Wound(Wolf), 900), &[(G::Coin, 120)],
            "Thin the pack. They came from the south, and they came running."),
        Wolfskin => quest("In wolf's clothing", (Wear(G::Jerkin), 1), &[(G::Salve, 5)],
            "Sew their pelts into a jerkin. Where you go next, a cloak will not do."),
        Mirefen => quest("Lights on the marsh", (Visit(Region::Fen), 1), &[],
            "Old Wenna, in Mirefen to the east, has seen the dark on the mere before. Go to her."),
        FenFever => quest("Fen fever", (Craft(G::Salve), 110), &[(G::Coin, 60)],
            "Wenna has no time for you: half the fen has the fever. Help her with the salves."),
        Thatch => quest("Thatch", (Bring(G::Herb), 220), &[(G::Coin, 60)],
            "Her roof leaks on the sick. Cut enough to mend it."),
        WennasPrice => quest("Wenna's price", (Bring(G::Moonwort), 200), &[(G::Elixir, 3)],
            "Wenna tells nothing for nothing. Bring her moonwort, and keep clear of the wights."),
        SecondSight => quest("Second sight", (Craft(G::Elixir), 60), &[(G::Coin, 200)],
            "Brew with her. In the steam she sees a long shape turn over, under the Hollow."),
        HighRoad => quest("The high road", (Visit(Region::Highlands), 1), &[],
            "Iron will not bite it. Go north, to Dunstan the smith. His trolls take two to fight."),
        KingsOfTheHill => quest("Kings of the hill", (Wound(Bear), 3300), &[(G::Coin, 300)],
            "Bears have denned in Dunstan's coal seams. Turn them out."),
        BlackGold => quest("Black gold", (Bring(G::Coal), 300), &[(G::Coin, 300)],
            "Fill his bunker, and he will show you steel."),
        SteelInHand => quest("Steel in hand", (Wear(G::SteelTool), 1), &[(G::Elixir, 3)],
            "Make the tool first, says Dunstan, and the tool will make the rest."),
        LongSword => quest("A longer argument", (Wear(G::SteelSword), 1), &[(G::Elixir, 3)],
            "Forge a steel longsword."),
        WalkingStones => quest("Walking stones", (Wound(Golem), 9600), &[(G::Coin, 600)],
            "The ground shakes at night, and the crags get up and walk. Lay them down again."),
        ThousandRings => quest("A thousand rings", (Wear(G::Mail), 1), &[(G::Elixir, 5)],
            "Rivet a coat of mail. Wenna has sent for you, and her news is bad."),
        Beacons => quest("Beacons", (Bring(G::Plank), 1000), &[(G::Coin, 800)],
            "If the news is that bad, says Maud, I want a beacon on every hill."),
        TheDrowned => quest("The drowned", (Wound(Wight), 14400), &[(G::Coin, 900)],
            "Those who fought the Wyrm before you are rising from the fen. Give them rest."),
        Causeway => quest("The causeway", (Bring(G::Oak), 3000), &[(G::Coin, 1200)],
            "The fen folk must be got out, and the ground will not bear a cart. Lay them a road."),
        BlackTimber => quest("Black timber", (Bring(G::Bogwood), 600), &[(G::Coin, 900)],
            "Their steel failed them. Only bogwood burns hot enough for something better."),
        GreatFurnace => quest("The great furnace", (Bring(G::Brick), 1500), &[(G::Coin, 1200)],
            "Bogwood cracked Dunstan's forge in an hour. Build him one that will stand it."),
        DeepSeams => quest("Deep seams", (Bring(G::Coal), 3500), &[(G::Coin, 1500)],
            "It must burn for nine days before it is hot enough."),
        Tongs => quest("Hammer and tongs", (Bring(G::Steel), 900), &[(G::Coin, 1500)],
            "And he will need longer tongs."),
        Ashlands => quest("Where the stars fell", (Visit(Region::Ashlands), 1), &[],
            "Go south, to the Ashlands. Do not stand beside anything that is warm."),
        Starsmith => quest("Starsmith", (Craft(G::StarSteel), 60), &[(G::Coin, 1200)],
            "Mine the fallen stars from under the drakes, and smelt them."),
        StarInHand => quest("A star in hand", (Wear(G::StarTool), 1), &[(G::Elixir, 10)],
            "The tool first. Dunstan has not changed his mind."),
        Starblade => quest("Starblade", (Wear(G::StarBlade), 1), &[(G::Elixir, 10)],
            "Forge the blade that the drowned never had."),
        TheWatch => quest("Arm the watch", (Bring(G::SteelSword), 100), &[(G::Coin, 4000)],
            "Drakes were seen over the Meadows. Maud has a hundred volunteers, and one pitchfork."),
        TheBrood => quest("The brood", (Wound(Drake), 30000), &[(G::Coin, 2000)],
            "The drakes are its young. Leave it none to call on."),
        Drakescale => quest("Drakescale", (Wear(G::ScaleMail), 1), &[(G::Elixir, 10)],
            "Only their scales turn its breath. Make a coat of them."),
        Infirmary => quest("The infirmary", (Bring(G::Elixir), 1800), &[(G::Coin, 3000)],
            "The watch held, at a price. Wenna has more wounded than beds."),
        BlackBarge => quest("The black barge", (Bring(G::Bogwood), 6000), &[(G::Coin, 4000)],
            "No boat has come back from the Hollow. Build one of wood that has sunk already."),
        LastOfTheDrowned => quest("The last of the drowned", (Wound(Wight), 45000), &[(G::Coin, 3000)],
            "They have gathered on the shore, and do not want you to go."),
        WennasLastLesson => quest("Wenna's last lesson", (Level(Herbalism), 20), &[(G::Elixir, 40)],
            "Learn all that Wenna knows of herbs, and she will give you all that she has brewed."),
        TheChain => quest("The chain", (Bring(G::StarSteel), 1300), &[(G::Coin, 5000)],
            "It dives when it is hurt. Dunstan means to stretch a chain across the mere."),
        Champion => quest("Champion", (Level(Combat), 25), &[(G::Coin, 2000)],
            "The Wyrm does not even notice lesser fighters. Train."),
        HollowWyrm => quest("The Hollow Wyrm", (Wound(Wyrm), 6000), &[(G::WyrmTooth, 2)],
            "It lies in the Hollow, to the south-west, and can be wounded only by three at once."),
        Wyrmbane => quest("Wyrmbane", (Wear(G::Wyrmbane), 1), &[(G::Coin, 10000)],
            "The mere is clear. Set its teeth in your blade, so that all who meet you know why."),
    }
}
