//! Every byte that a player verifies, and how to verify it.
