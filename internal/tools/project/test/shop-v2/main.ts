import { define, migration, Refusal, read } from "tagalong";

export default define("wallet", {
  consistency: "strict",
  migrations: [
    migration("cents", (call) => {
      call.add("cents", 100 * call.count("coins"));
      call.delete("coins");
    }),
    migration("no-debts", (call) => {
      if (call.count("cents") < 0) throw new Refusal("in debt");
      call.put("audited", true);
    }),
  ],
  methods: { cents: read("own", (call) => call.count("cents")) },
});
