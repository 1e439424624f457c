import "tagalong-core-js/modules/web.structured-clone.js";
