# A page couldn't send Tagalong-Bulk

**Found by** reading the code.

**How it showed.** The preflight of a call with that header was refused, from any origin.

**Cause.** The header was missing from the list that CORS allows.

**Fix.** It is listed.

**Test.** `TestBrowsersOfListedOrigins` in `api`.

**Cost.** None.
