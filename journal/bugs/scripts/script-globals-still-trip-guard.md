# A script that printed its globals failed

**Found by** an independent tester (a model), trying to break [the guard against a second SDK](old-sdk-copy-loses-every-put.md). No release has it.

**How it showed.** A script called `String` on each global, or read each one's name. The call failed, and blamed a second copy of the SDK.

**Cause.** The guard stands where the host's object was, and gave its refusal for every property, `name` and `Symbol.toPrimitive` among them.

**Fix.** It refuses only the host's own methods, and is otherwise an ordinary function. Every release's SDK begins with one of those, or calls the guard itself. Today's also looks for the guard, in case a later host drops its methods.

**Test.** `TestAScriptMayLookThroughItsGlobals`.

**Cost.** None.
