# A malformed request got an error that was not JSON

**Found by** an independent test of the HTTP API, with a URL of over 8,190 bytes.

**Cause.** aiohttp answers such a request before any middleware runs, in plain text.

**Fix.** The connection's error handler builds the documented body. It still quotes nothing of the request.

**Test.** `test_an_overlong_url_gets_an_error_in_json`.
