package call

// RegionalsOnly begins the detail of a refusal, as Forbidden, of what an edge may not ask another node for.
const RegionalsOnly = "only a regional may ask for this"
