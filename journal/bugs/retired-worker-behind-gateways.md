# A retired worker behind gateways is not told so

**It is open.** It is what the fix for [retired-client-is-not-told](retired-client-is-not-told.md) left, and that page has its cause and its test.
