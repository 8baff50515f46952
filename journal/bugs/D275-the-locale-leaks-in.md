# D275. The locale leaks in

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** Under an Arabic locale `admin-url` had Arabic digits. Under a German one a killed node was noticed after 3.1 s instead of 0.9 s.

**Cause.** `%d`, and a search for the words "Connection refused".

**Fix.** The URL is made without the locale, and the commands format in the root locale. A refusal is known by its error number. Only epoll gives that, so on a translated Linux without epoll a death is still noticed by silence.

**Test.** `EndpointTest`, `RefusalTest`.
