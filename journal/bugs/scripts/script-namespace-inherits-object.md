# What a script imported with * inherited from Object

**Found by** an independent tester (a model), comparing bundled scripts with Node.

**How it showed.** After `import * as prices`, `"constructor" in prices` was true, so a shop sold an item that Node would refuse.

**Cause.** The bundler makes a module's namespace as a plain object.

**Fix.** The bundler's helper that fills a namespace also takes its prototype away, and tags it as a module. Rewriting the line that makes the object was rejected, since a script's own variable may look the same. A module that exports nothing isn't filled, and stays plain.

**Test.** `TestAModulesNamespaceInheritsNothing`.

**Cost.** None in a call.
