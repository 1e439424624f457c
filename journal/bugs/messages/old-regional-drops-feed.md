# A function that an old regional had deployed never got its feed

**Found by** an independent tester (a model), in a rolling upgrade from version 5. No release had it.

**How it showed.** A regional of the old release took a module that declares a feed. After the upgrade, the same deploy succeeded again, and so did `tagalong changes`, but no write was reported.

**Cause.** That release skips the fields of a manifest that it doesn't know. The root then took the second deploy for a repeat, since the code was the same.
Images hold the manifest as parsed, too, and both releases used one format of them. Through a shared cache, an old regional even took modules with imports that it lacks.

**Fix.** A deploy is a repeat only if its manifest is the same as well, and images have a new format. The old release can't be made to refuse the first deploy.

**Tests.** `TestCodeThatWasStoredWithoutItsFeedGetsItWhenDeployedAgain`, `TestNoManifestComesFromAnImageOfVersionFive` and `TestMissingVersions`.

**Cost.** Each node compiles its functions again, once. A restore into a new cluster makes one version of the two, so later ones have lower numbers there.
