# A number given as text made a library drop every honest witness

**Fixed.** Both libraries check each argument before they ask anybody, and raise their language's own error.

- **Found by** an independent test of the clients.
- **How it showed.** After `world.entity("4711")` or `world.receipts("1", id)`, all four witnesses were liars for good, and the bot could no longer act once its link broke.
- **Cause.** The argument went into the URL, where it was valid, and then into the check of the answer, where any failure is a `Lie`.
- **The same mistake elsewhere.** TypeScript kept the caller's own `area` object, so a later change of it convicted the witness. `Explorer.action` put any text into its path. Python took addresses with `?` or `#`, and an empty world id turned its check of the world off. Rust's types rule these out.
- **Fix.** `arguments.py` and `arguments.ts`.
- **Cost.** A lookup that is out of range raises `ValueError` or `RangeError`, where it used to say that no witness could prove it.
- **Tests.** `python/tests/test_arguments.py` and `web/test/arguments.test.ts`.
