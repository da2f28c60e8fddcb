# Clients waited for what no witness would stream, and joined games that they could not read

**Fixed.** Each refuses at once, and says why.

**How it showed.** `world.play` with an order book's id stayed `connecting`, though every witness said `bad_hello`. In another game's world, `join` made a citizen and then called the client outdated.

**Cause.** A goodbye is one witness's word, so the client rightly went on to the next. But the founding record already says which ids and areas exist, and which game is played.

**Fix.** TypeScript, Python, Rust's `Bot` and `hollowmere watch` check the id or the area first. TypeScript and both `Bot`s check the game. Python's `World` and Rust's `Player` know no game, and work with any.

**Tests.** "what cannot be followed is refused at once" in TypeScript and Python, and `a_flag_that_cannot_be_right_is_refused_with_its_reason`.
