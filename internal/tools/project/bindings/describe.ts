// Prints the functions that a script exports, as bindings.go reads them. It runs in the script's folder, on that folder's compiler.
import { API, formatDiagnostics, type Symbol as Name, type Type, TypeFlags } from "typescript/sync";

interface Shape {
  kind: "any" | "nothing" | "string" | "number" | "integer" | "boolean" | "list" | "pair" | "map" | "object";
  nullable?: boolean;
  optional?: boolean;
  /** The values that a string may have, if there are few. */
  choices?: string[];
  /** Of a list, a pair or a map. */
  parts?: Shape[];
  /** An object's place among the objects of its argument or result, since one may hold itself. */
  object?: number;
}

type Fields = (Shape & { name: string })[];

function fail(message: string): never {
  console.error(message);
  process.exit(1);
}

const file = process.argv[1] as string;
const api = new API({ cwd: process.cwd() });
const project = api.createSnapshot({ openFiles: [file] }).getDefaultProjectForFile(file) ?? fail("no project has it");
const { program, checker } = project;

const typeOf = (name: Name) => checker.getTypeOfSymbol(name);
const fieldOf = (type: Type, name: string) => checker.getTypeOfPropertyOfType(type, name);
const casesOf = (type: Type): readonly Type[] => (type.isUnionType() ? type.getTypes() : [type]);
const is = (flags: TypeFlags) => (type: Type) => (type.flags & flags) !== 0;
const isAbsent = is(TypeFlags.Undefined | TypeFlags.Void);
const argumentsOf = (type: Type) => (type.isTypeReference() ? checker.getTypeArguments(type) : []);

function kindOf(type: Type): Shape["kind"] {
  // A branded string is an intersection.
  const parts = type.isIntersectionType() ? type.getTypes() : [type];
  if (parts.some(is(TypeFlags.StringLike))) return "string";
  if (parts.some(is(TypeFlags.NumberLike))) return "number";
  if (parts.some(is(TypeFlags.BigIntLike))) return "integer";
  if (parts.some(is(TypeFlags.BooleanLike))) return "boolean";
  if (!parts.every(is(TypeFlags.Object))) return "any";
  if (checker.isTupleType(type))
    return type.getProperty("1") && argumentsOf(type).length === 2 && isFixed(type) ? "pair" : "list";
  if (checker.isArrayType(type)) return "list";
  if (type.getProperty("toJSON")) return "any";
  if (type.getProperties().length > 0) return "object";
  const values = type.getIndexInfos().map((index) => index.valueType);
  if (values.length === 0) return "any";
  return values.every((value) => isAbsent(value) || is(TypeFlags.Never)(value)) ? "nothing" : "map";
}

const isFixed = (tuple: Type) => fieldOf(tuple, "length")?.isNumberLiteralType();

/** Describes an argument or a result. */
function describe(whole: Type) {
  const objects: Fields[] = [];
  const places = new Map<string, number>();
  const open = new Set<string>();

  /** Gives the one shape that holds a value of any of these types. */
  function shapeOf(types: readonly Type[]): Shape {
    const all = types.flatMap(casesOf);
    const cases = all.filter((type) => !isAbsent(type) && !is(TypeFlags.Null | TypeFlags.Never)(type));
    const key = cases.map((type) => type.id).join();
    const kinds = new Set(cases.map(kindOf));
    const shape: Shape = { kind: "any", optional: all.some(isAbsent), nullable: all.some(is(TypeFlags.Null)) };
    if (kinds.has("integer")) kinds.delete("number");
    // A result that may be undefined is an empty object then.
    if (kinds.size > 1 && kinds.delete("nothing")) shape.optional = true;
    const [kind = "any"] = kinds;
    if (kinds.size > 1 || (open.has(key) && kind !== "object") || open.size > 32) return shape;
    const present = cases.filter((type) => kindOf(type) !== "nothing");
    const inner = (parts: () => Partial<Shape>) => {
      open.add(key);
      const found = { ...shape, kind, ...parts() };
      open.delete(key);
      return found;
    };
    switch (kind) {
      case "string":
        return {
          ...shape,
          kind,
          choices: present.every((type) => type.isStringLiteralType()) ? present.map((type) => type.value) : [],
        };
      case "list":
        return inner(() => ({ parts: [shapeOf(present.flatMap(argumentsOf))] }));
      case "pair":
        return inner(() => ({
          parts: [0, 1].map((i) => shapeOf(present.map((type) => argumentsOf(type)[i] as Type))),
        }));
      case "map":
        return inner(() => ({
          parts: [shapeOf(present.flatMap((type) => type.getIndexInfos().map((index) => index.valueType)))],
        }));
      case "object":
        return places.has(key)
          ? { ...shape, kind, object: places.get(key) }
          : inner(() => ({ object: addObject(key, present) }));
      default:
        return { ...shape, kind };
    }
  }

  /** A union becomes one object, in which a field that some cases lack is optional. */
  function addObject(key: string, cases: Type[]): number {
    const place = objects.push([]) - 1;
    places.set(key, place);
    const own = cases.map((type) => new Map(type.getProperties().map((field) => [field.name, typeOf(field)])));
    const names = new Set(own.flatMap((fields) => [...fields.keys()]));
    objects[place] = [...names].map((name) => ({
      name,
      ...shapeOf(own.map((fields) => fields.get(name) ?? checker.getUndefinedType())),
    }));
    return place;
  }

  return { shape: shapeOf([whole]), objects };
}

function describeMethod(method: Name) {
  const part = (name: string) => fieldOf(typeOf(method), name) as Type;
  return {
    name: method.name,
    write: checker.typeToString(part("write")) === "true",
    players: checker.typeToString(part("players")),
    argument: describe(part("argument")),
    result: describe(part("result")),
  };
}

// A type with an error counts as any, which would give bindings that check nothing.
const errors = [...program.getSyntacticDiagnostics(), ...program.getSemanticDiagnostics()];
if (errors.length > 0) fail(formatDiagnostics(errors, program));

const script = checker.getSymbolOfSourceFile(file);
const exported = new Set((script ? checker.getExportsOfModule(script) : []).map(typeOf));
const functions = [...exported].flatMap((type) => {
  const [name, methods] = [fieldOf(type, "name"), fieldOf(type, "~methods")?.getNonNullableType()];
  if (!name || !methods) return [];
  if (!name.isStringLiteralType()) fail('a function\'s name must be a literal, as in define("bag", ...)');
  if (methods.getIndexInfos().length > 0)
    fail(`the compiler can't list the methods of ${name.value}: write them in an object literal`);
  return { name: name.value, methods: methods.getProperties().map(describeMethod) };
});
console.log(JSON.stringify(functions));
api.close();
