package copies

const putCause, putEffect = `{"key":"cause","value":"x"}`, `{"key":"effect","value":"x"}`
