//! Object storage: retries, hedging, rate limits, and the cache.
