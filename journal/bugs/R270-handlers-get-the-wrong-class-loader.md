# R270. Handlers get the wrong class loader

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** In a fat jar, `ServiceLoader.load` found the application's provider in `main`, and nothing in a handler.

**Cause.** Workers inherit no thread locals, and the JDK then resets their context loader too.

**Fix.** The scheduler gives each worker the loader of the thread that made it. All other threads of a node inherit it.

**Test.** `DeploymentsTest`.
