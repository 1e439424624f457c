openapi: 3.0.3
info:
  title: Tagalong
  version: "1"
  description: >
    Sandboxed functions that run beside their replicated state, near moving users. Any node serves all of this API.
    Names are UTF-8, percent-encoded as one path segment each.
security:
  - bearer: []
tags:
  - {name: play, description: "For players, game servers and the admin."}
  - {name: admin, description: "For the admin token only."}
  - {name: open, description: "For anyone."}
paths:
  /v1/call/{function}/{group}/{method}:
    post:
      operationId: call
      tags: [play]
      summary: Run a method. The first call creates the group at its function's default level.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
        - {name: method, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 8192}, description: "The request ID: a repeat returns the first result. Players must use a UUIDv7."}
        - {name: Tagalong-Raise, in: header, schema: {type: integer, enum: [1]}, description: "Stamps a server's write above its keys' stamps, so that it never gets stale_id. Only the owner can run it then"}
        - {name: Tagalong-Bulk, in: header, schema: {type: integer, enum: [1]}, description: "No player waits for the call, so a birth shares its trip to the directory with others."}
        - {name: Tagalong-Fresh-Key, in: header, schema: {type: integer, enum: [1]}, description: "This is the first attempt under the request ID, so an error may say applied: no, and a bounded group's copy may answer a read."}
        - {name: Tagalong-Session, in: header, schema: {type: string}, description: "The last token received for this group, or several joined by commas."}
        - {name: Tagalong-Timeout-Ms, in: header, schema: {type: integer, minimum: 0}, description: "How long the entry may keep trying; 5000 by default, 60000 at most."}
        - {name: Tagalong-Sent-Ms, in: header, schema: {$ref: "#/components/schemas/Decimal"}, description: "When the request was sent, in Unix milliseconds. It can only make a bounded read fresher."}
        - {name: Tagalong-Order, in: header, schema: {type: string}, description: "A write's place among its client's writes: the order of a WebSocket's Call record, in base64url."}
        - {name: Tagalong-After, in: header, schema: {$ref: "#/components/schemas/Decimal"}, description: "Holds a read until the version passes this one or the function is deployed, or for 10 s, or for three quarters of its timeout. A cut-off causal site also answers, at the same version, when a key has ended."}
      requestBody:
        description: The argument.
        content:
          application/json: {schema: {}}
          application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}
      responses:
        "200":
          description: The result.
          headers:
            Tagalong-Session: {schema: {type: string}, description: "Send it back with the next call to this group."}
            Tagalong-Node: {required: true, schema: {type: string}, description: "The node that ran the function."}
            Tagalong-Consistency: {required: true, schema: {$ref: "#/components/schemas/Level"}}
            Tagalong-Epoch: {schema: {$ref: "#/components/schemas/Decimal"}, description: "Rises whenever the owner changes."}
            Tagalong-Version: {required: true, schema: {$ref: "#/components/schemas/Decimal"}, description: "Rises with every write."}
            Tagalong-Saved: {schema: {type: string, enum: ["yes", local]}, description: "On writes. A local one is shown by a cut-off site, which saves it when the cut heals."}
            Tagalong-Function-Version: {required: true, schema: {$ref: "#/components/schemas/Decimal"}}
            Tagalong-Created: {schema: {type: string, enum: ["yes"]}, description: "This call created the group."}
            Tagalong-Path: {schema: {type: string}, description: "What slowed the call: any of cold_route, rerouted, retried, failover, caught_up and stopped, joined by commas."}
            Server-Timing: {schema: {type: string}, description: "Where the time at the entry went, in milliseconds: queue, function, commit and forwarding."}
            Tagalong-Time-Ms: {required: true, schema: {$ref: "#/components/schemas/Decimal"}, description: "The cluster's clock, in Unix milliseconds."}
          content:
            application/json: {schema: {}}
            application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/socket:
    get:
      operationId: openSocket
      tags: [play]
      summary: Open a WebSocket with the subprotocol tagalong.v1. The token goes in its first record.
      security: []
      responses:
        "101": {description: The socket is open.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/entries:
    get:
      operationId: findEntries
      tags: [play]
      summary: List the nodes to attach to, best first. The second is in the first's domain if it can be, and the third in another.
      parameters:
        - {name: lat, in: query, schema: {type: number, minimum: -90, maximum: 90}}
        - {name: lon, in: query, schema: {type: number, minimum: -180, maximum: 180}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 64, default: 8}}
      responses:
        "200": {description: The entries., content: {application/json: {schema: {$ref: "#/components/schemas/Entries"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/names/{function}:
    post:
      operationId: mintNames
      tags: [play]
      summary: Mint names for new groups, which will be born near this node in one local round.
      parameters:
        - $ref: "#/components/parameters/function"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                prefix: {type: string, description: What each name begins with. 384 bytes at most.}
                count: {type: integer, minimum: 1, maximum: 100, default: 1}
      responses:
        "200":
          description: At least one name. A player near the end of its allowance gets fewer than it asked for.
          content: {application/json: {schema: {type: object, required: [names], properties: {names: {$ref: "#/components/schemas/Names"}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}:
    get:
      operationId: listGroups
      tags: [admin]
      summary: List a page of a function's groups, in no useful order.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: cursor, in: query, allowEmptyValue: true, schema: {type: string}, description: "The last page's next. A list that begins at the cursor `partial` leaves out what it can't reach, and doesn't say so."}
        - {name: deleted, in: query, schema: {type: boolean}, description: List the deleted groups that had sent or taken messages.}
        - {name: revived, in: query, schema: {type: boolean}, description: List the living groups that a restore has revived.}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/GroupPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/group"
    put:
      operationId: createGroup
      tags: [admin]
      summary: Create a group at a level. It is a conflict if the group exists at another.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/GroupLevel"}}}}
      responses:
        "200": {description: The group has that level., content: {application/json: {schema: {$ref: "#/components/schemas/GroupLevel"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: inspectGroup
      tags: [admin]
      summary: Say where a group is, and why.
      responses:
        "200": {description: The group., content: {application/json: {schema: {$ref: "#/components/schemas/GroupInfo"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteGroup
      tags: [admin]
      summary: End a group for good.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/move:
    post:
      operationId: moveGroup
      tags: [admin]
      summary: Make a node the owner, and answer when it is.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Destination"}}}}
      responses:
        "200": {description: The node owns the group., content: {application/json: {schema: {$ref: "#/components/schemas/Destination"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/archive:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/group"
    get:
      operationId: exportGroup
      tags: [admin]
      summary: Give a group's state at one point.
      description: An export that breaks off ends the connection.
      parameters:
        - {name: partial, in: query, schema: {type: boolean}, description: "Take an archive that may lack the saved writes of a silent causal site, in place of a 503."}
      responses:
        "200": {description: The archive., content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: importGroup
      tags: [admin]
      summary: Replace a group's state with an archive's, creating the group if need be.
      description: Another function's archive is a 409.
      parameters:
        - {name: seen_version, in: query, schema: {$ref: "#/components/schemas/Count"}, description: Give 409 if the group has had another import since this version.}
        - {name: despite_messages, in: query, schema: {type: boolean}, description: "Without it, give 409 if the group has sent or taken messages since the archive."}
      requestBody: {required: true, content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/remains:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/group"
    get:
      operationId: groupRemains
      tags: [admin]
      summary: Give an archive of a deleted group's message counts. A group that lives is a 409.
      responses:
        "200": {description: The archive., content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/contents:
    put:
      operationId: patchGroup
      tags: [admin]
      summary: Give a group just these keys in one ordinary write, and just these timers if they are given.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
        - {name: if_version, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, description: The answer is 409 unless the group is at this version.}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Contents"}}}}
      responses:
        "200":
          description: The group's new version, and how many keys and timers were set and deleted.
          content: {application/json: {schema: {type: object, required: [version, set, deleted], properties: {version: {$ref: "#/components/schemas/Count"}, set: {type: integer}, deleted: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/hold:
    put:
      operationId: holdMessages
      tags: [admin]
      summary: Keep a group's messages from leaving or arriving for a time, in place of any earlier hold. A restore's can be ended, but not shortened.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      responses:
        "200":
          description: The hold is in force.
          content:
            application/json:
              schema:
                type: object
                required: [for_ms]
                properties:
                  for_ms: {type: integer}
                  written_late: {type: boolean, description: "For a restore: the group has saved a write since its function was closed."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/revive:
    post:
      operationId: reviveGroup
      tags: [admin]
      summary: Bring a deleted group back, empty and with its messages held. Only a step of a restore may.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/GroupLevel"}}}}
      responses:
        "200": {description: The group lives., content: {application/json: {schema: {$ref: "#/components/schemas/GroupLevel"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/failed:
    get:
      operationId: listFailed
      tags: [admin]
      summary: List the failed messages that a group has sent, and its failed timers.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
        - {name: cursor, in: query, allowEmptyValue: true, schema: {type: string}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Reviewed"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/failed/retry:
    post:
      operationId: retryFailed
      tags: [admin]
      summary: Try those with the IDs, or all, again now.
      description: With a message go the other failed ones to its receiver, in order. A kept write, or a message that may have run before a restore or an import, goes only by its ID.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
      requestBody: {content: {application/json: {schema: {type: object, properties: {ids: {type: array, maxItems: 1000, items: {type: string}}}}}}}
      responses:
        "200": {description: How many., content: {application/json: {schema: {$ref: "#/components/schemas/Reviewed"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{function}/{group}/failed/discard:
    post:
      operationId: discardFailed
      tags: [admin]
      summary: Give up those with the IDs for good.
      description: It leaves one that is being sent again just then.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/group"
      requestBody: {content: {application/json: {schema: {type: object, properties: {ids: {type: array, maxItems: 1000, items: {type: string}}}}}}}
      responses:
        "200": {description: The IDs of those that will never run., content: {application/json: {schema: {$ref: "#/components/schemas/Reviewed"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/failed:
    get:
      operationId: listFailingGroups
      tags: [admin]
      summary: List the groups that keep failed messages or timers.
      description: It names `silent` nodes only if the page may lack a group. For a group whose owner is out, `failed` is 1.
      parameters:
        - {name: cursor, in: query, allowEmptyValue: true, schema: {type: string}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/FailingGroups"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/export:
    post:
      operationId: bulkExport
      tags: [admin]
      summary: Export many groups of up to 16 KiB.
      requestBody: {required: true, description: "Up to 256 groups. Each is a function, a name and an archive, and each of those follows its length as a varint.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {description: "The groups that were done, in the same form.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/import:
    post:
      operationId: bulkImport
      tags: [admin]
      summary: Import many groups, after a hold if one is asked for.
      parameters:
        - {name: hold_ms, in: query, schema: {type: integer, minimum: 0}, description: "For how long each group's messages are held."}
      requestBody: {required: true, description: "Up to 256 groups. Each is a function, a name and an archive, and each of those follows its length as a varint.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {description: "The groups that were done, in the same form.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/hold:
    post:
      operationId: bulkHold
      tags: [admin]
      summary: Hold many groups' messages.
      parameters:
        - {name: hold_ms, in: query, schema: {type: integer, minimum: 0}, description: "For how long each group's messages are held."}
      requestBody: {required: true, description: "Up to 256 groups. Each is a function, a name and an archive, and each of those follows its length as a varint.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {description: "The groups that were done, in the same form. For a restore, the archive is `late` if the group has saved a write since its function was closed.", content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keep-counts:
    post:
      operationId: keepCounts
      tags: [admin]
      summary: Have no group forget a message count for five minutes. Backup and restore use it.
      responses:
        "200": {description: For how long., content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/time/accept:
    post:
      operationId: acceptClocks
      tags: [admin]
      summary: Have the cluster's time jump, ahead or back, to what most regionals' clocks show.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/barrier:
    get:
      operationId: getBarrier
      tags: [admin]
      summary: Give the barrier of the latest step of any restore, or 0.
      responses:
        "200":
          description: That barrier.
          content: {application/json: {schema: {type: object, required: [barrier], properties: {barrier: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: raiseBarrier
      tags: [admin]
      summary: Begin a step of a restore. Its requests carry the barrier as Tagalong-Barrier, and get 409 once the step is over.
      description: From cluster version 8 on, a first step must have `close`, which may be empty, or `reopen`. A group that the step holds or imports gives 503 `stale` to changes that began before it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [restore, step]
              properties:
                restore: {type: string}
                step: {type: integer, minimum: 1}
                after: {type: integer, minimum: 0, description: A first step gets 409 unless this is still the latest barrier.}
                close: {$ref: "#/components/schemas/Names"}
                reopen: {type: boolean, description: "Opens every function that `close` has closed to callers, in any step of any restore."}
      responses:
        "200":
          description: The step's barrier.
          content: {application/json: {schema: {type: object, required: [barrier], properties: {barrier: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restore:
    get:
      operationId: getRestoreProgress
      tags: [admin]
      summary: Say how far the latest restore has come.
      responses:
        "200": {description: Its progress., content: {application/json: {schema: {$ref: "#/components/schemas/RestoreProgress"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: noteRestoreProgress
      tags: [admin]
      summary: Record how far a restore has come. It needs a Tagalong-Barrier, under which the stage never goes back.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreProgress"}}}}
      responses:
        "200": {description: What is recorded., content: {application/json: {schema: {$ref: "#/components/schemas/RestoreProgress"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions:
    get:
      operationId: listFunctions
      tags: [admin]
      summary: List every version of every function.
      responses:
        "200": {description: By name and version., content: {application/json: {schema: {$ref: "#/components/schemas/Functions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}:
    put:
      operationId: deploy
      tags: [admin]
      summary: Make a WebAssembly module the next version of a function.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: export, in: query, allowEmptyValue: true, schema: {type: string}, description: "Which of the module's functions, if it has several."}
        - {name: version, in: query, schema: {type: integer, minimum: 0}, description: "Unless it is zero, the deploy is a 409 if it would become another version."}
        - {name: unlisted, in: query, schema: {type: boolean}, description: "In a restore: the backup's version is not `listed`."}
      requestBody: {required: true, content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {$ref: "#/components/responses/Deployment"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/rollback:
    post:
      operationId: rollBack
      tags: [admin]
      summary: Deploy an earlier version's code as the next version.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: version, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "The version that it is to become. If it would be another, the answer is 409."}
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}}
      responses:
        "200": {$ref: "#/components/responses/Deployment"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/rollback-module:
    post:
      operationId: rollBackModule
      tags: [admin]
      summary: Roll back a function, and in the same write all that have their code from the same module.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: version, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "The version that this function is to become. If it would be another, the answer is 409."}
      responses:
        "200": {description: The new versions., content: {application/json: {schema: {$ref: "#/components/schemas/Functions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/share:
    put:
      operationId: setShare
      tags: [admin]
      summary: Change the share of a staged function, and of all that were staged with it. 0 withdraws them, and 1 finishes the release.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: version, in: query, schema: {$ref: "#/components/schemas/Count"}, description: "The version that this function is to become. If it would be another, the answer is 409."}
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [share], properties: {share: {type: number, minimum: 0, maximum: 1}}}}}}
      responses:
        "200": {description: The new versions., content: {application/json: {schema: {$ref: "#/components/schemas/Functions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/releases:
    post:
      operationId: release
      tags: [admin]
      summary: Deploy a module's functions in one write, all or none, for a share of their groups.
      parameters:
        - {name: function, in: query, schema: {type: array, items: {type: string}}, description: "Those to deploy. By default, all that the module has."}
        - {name: export, in: query, allowEmptyValue: true, schema: {type: string}, description: "Its name in the module, if that is another. Give one for each function, or none."}
        - {name: version, in: query, schema: {type: array, items: {type: integer, minimum: 0}}, description: "What each is to become. If one would be another, the answer is 409."}
        - {name: share, in: query, schema: {type: number, minimum: 0, exclusiveMinimum: true, maximum: 1, default: 1}}
      requestBody: {required: true, content: {application/octet-stream: {schema: {$ref: "#/components/schemas/Bytes"}}}}
      responses:
        "200": {description: Their current versions., content: {application/json: {schema: {$ref: "#/components/schemas/Functions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/next-bound:
    put:
      operationId: prepareBound
      tags: [admin]
      summary: Have the nodes keep to a lower staleness bound, ahead of its deploy. A restore uses it.
      description: While a node that is out may go by the old bound, this and such a deploy get 503 with `retry_after_ms`.
      parameters:
        - $ref: "#/components/parameters/function"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NextBound"}}}}
      responses:
        "200": {description: No node goes by a longer bound., content: {application/json: {schema: {$ref: "#/components/schemas/NextBound"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/logs:
    get:
      operationId: readLogs
      tags: [admin]
      summary: Give a function's recent log lines from every node.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: group, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: follow, in: query, schema: {type: boolean}, description: "Keep the answer open, and add lines as they come."}
      responses:
        "200": {description: "One JSON object a line, with time, node, function, group, method, text, caller, request_id and version. One with silent names the nodes that gave no answer.", content: {application/jsonl: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/changes:
    get:
      operationId: readChanges
      tags: [admin]
      summary: Give the next page of a function's feed. A change may come again. If some are missing, it is a 410 with the code feed_gap.
      parameters:
        - $ref: "#/components/parameters/function"
        - {name: cursor, in: query, allowEmptyValue: true, schema: {type: string}, description: "That of the page before. With none, the page begins at the feed's beginning."}
        - {name: as, in: query, schema: {type: string}, description: "A reader that the function names. With no cursor, the page begins after what it has acknowledged."}
        - {name: accept_gap, in: query, schema: {type: boolean}, description: Go on past changes that the feed no longer has.}
        - {name: readers, in: query, schema: {type: integer, minimum: 0, maximum: 16}, description: How many readers share the groups.}
        - {name: reader, in: query, schema: {type: integer, minimum: 0, maximum: 16}, description: "Which of those this is, from 1."}
      responses:
        "200": {description: "A page, which may be empty.", content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/feed:
    parameters:
      - $ref: "#/components/parameters/function"
    get:
      operationId: showFeed
      tags: [admin]
      summary: Say what a function's feed keeps, and how far its named readers have got.
      responses:
        "200": {$ref: "#/components/responses/FeedStatus"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setFeedRetention
      tags: [admin]
      summary: Change how much a function's feed keeps. What is left out stays as it is.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                keep_seconds: {type: integer, minimum: 60, maximum: 31536000}
                max_bytes: {type: integer, minimum: 1048576, maximum: 4398046511104}
      responses:
        "200": {$ref: "#/components/responses/FeedStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/feed/readers/{reader}/ack:
    post:
      operationId: acknowledgeChanges
      tags: [admin]
      summary: Say that a named reader has stored all changes up to a cursor, so that the feed may drop them.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/reader"
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [cursor], properties: {cursor: {type: string}}}}}}
      responses:
        "200": {description: Every shard has stored it., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/feed/readers/{reader}/drop:
    post:
      operationId: dropReader
      tags: [admin]
      summary: Keep nothing more for a named reader, which may then miss changes.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/reader"
      responses:
        "200": {$ref: "#/components/responses/FeedStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/functions/{function}/feed/readers/{reader}/reinstate:
    post:
      operationId: reinstateReader
      tags: [admin]
      summary: Keep changes again for a reader that was dropped.
      parameters:
        - $ref: "#/components/parameters/function"
        - $ref: "#/components/parameters/reader"
      responses:
        "200": {$ref: "#/components/responses/FeedStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/modules/{hash}:
    get:
      operationId: getModule
      tags: [admin]
      summary: Give the module with a SHA-256.
      parameters:
        - {name: hash, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The module., content: {application/wasm: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members:
    get:
      operationId: listMembers
      tags: [admin]
      summary: List the cluster's nodes.
      responses:
        "200": {description: The nodes., content: {application/json: {schema: {$ref: "#/components/schemas/Members"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/recover:
    post:
      operationId: recoverGroups
      tags: [admin]
      summary: Bring groups that have lost their majority back from their best replicas.
      description: Their missing nodes must have been removed. It is safe to repeat. A 200 gives each group's own outcome.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                groups:
                  type: array
                  maxItems: 500
                  items: {type: object, required: [function, group], properties: {function: {type: string}, group: {type: string}}}
                all: {type: boolean, description: "In place of `groups`: a page of those most of whose disks are retired."}
                cursor: {type: string, description: The `next` of the page before.}
                force: {type: boolean, description: "Also from a damaged replica, with no keys if none is left, or beside a regional that is silent or was just given up."}
                dry_run: {type: boolean, description: Only say what would happen.}
      responses:
        "200":
          description: What has become of each group.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  next: {type: string, description: Absent after the last page.}
                  groups:
                    type: array
                    items:
                      type: object
                      required: [function, group, outcome, detail, version]
                      properties:
                        function: {type: string}
                        group: {type: string}
                        outcome: {type: string, enum: [recovered, not_lost, refused, unfinished]}
                        detail: {type: string, description: "What may be missing, or why nothing was done."}
                        from: {type: string, description: The node whose replica it goes on from.}
                        version: {type: integer, description: That replica's. Any later write is missing.}
                        damaged: {type: boolean}
                        wait_ms: {type: integer, description: "With `unfinished`: how long the nodes that were given up may go on serving the group. Ask the same regional again after that."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shortfall:
    post:
      operationId: countShortfall
      tags: [admin]
      summary: Count the groups that would have no majority without some nodes.
      description: It changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                nodes: {$ref: "#/components/schemas/Names", description: "Those to be lost. Only their groups count, and the root and the directory. With none, all groups do."}
                out: {$ref: "#/components/schemas/Names", description: "The others that can't vote."}
                surveying: {$ref: "#/components/schemas/Names", description: "Those whose status says `surveying`. They are asked in which groups they can't vote yet."}
                unvouched: {type: object, additionalProperties: {$ref: "#/components/schemas/Names"}, description: "For a node, its status's `unexcused`."}
                unreached: {type: object, additionalProperties: {$ref: "#/components/schemas/Names"}, description: "For a node, those of its status's `down` that aren't out."}
      responses:
        "200":
          description: The count.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups: {type: integer, description: At least so many.}
                  some: {$ref: "#/components/schemas/Names"}
                  needed: {$ref: "#/components/schemas/Names", description: "Those of `out` that vote in them."}
                  uncounted: {$ref: "#/components/schemas/Names", description: "Nodes that should have counted, and didn't. There may then be more groups."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{node}/standing:
    put:
      operationId: setStanding
      tags: [admin]
      summary: Drain, remove or reinstate a node.
      description: Any removal is a 409 if some groups would lose their majority for good, unless it has `dead` and `lose_groups`.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewStanding"}}}}
      responses:
        "200": {description: It is recorded., content: {application/json: {schema: {$ref: "#/components/schemas/NewStanding"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{node}/enrol:
    post:
      operationId: enrolEdge
      tags: [admin]
      summary: Make a join token with which one edge can join under this name, once.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{node}/revoke:
    post:
      operationId: revokeNode
      tags: [admin]
      summary: Ban a stolen node's name for good, and remove the node.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [admin]
      summary: Ask every node, or one, how it is.
      parameters:
        - {name: node, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: links, in: query, schema: {type: boolean}, description: "Add the bytes exchanged with each peer."}
        - {name: functions, in: query, schema: {type: boolean}, description: "Add what each function and method has cost."}
      responses:
        "200": {description: Their answers., content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/calls:
    get:
      operationId: listCalls
      tags: [admin]
      summary: Give the latest calls that were late or did not succeed, from every entry.
      parameters:
        - {name: player, in: query, allowEmptyValue: true, schema: {type: string}, description: "Her own calls, and all calls to her groups."}
        - {name: function, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: group, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: outcome, in: query, allowEmptyValue: true, schema: {type: string}, description: "late, refused, crashed or failed."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
      responses:
        "200": {description: "The calls, newest first.", content: {application/json: {schema: {$ref: "#/components/schemas/LoggedCalls"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: getOverview
      tags: [admin]
      summary: Give the cluster at a glance, at most a second old.
      parameters:
        - {name: since, in: query, schema: {type: integer, format: int64}, description: "Leave out the Unix seconds before this one."}
      responses:
        "200": {description: The overview., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster-version:
    put:
      operationId: finishUpgrade
      tags: [admin]
      summary: Raise the cluster's version. It is a conflict if a member's release lacks it, and the body doesn't bar that member.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterVersion"}}}}
      responses:
        "200": {description: The body., content: {application/json: {schema: {$ref: "#/components/schemas/ClusterVersion"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/conditions:
    get:
      operationId: getConditions
      tags: [admin]
      summary: Say what radio and what share of outages placement plans for.
      responses:
        "200": {description: The conditions., content: {application/json: {schema: {$ref: "#/components/schemas/Conditions"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setConditions
      tags: [admin]
      summary: Change the conditions that the body names, on every node.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Conditions"}}}}
      responses:
        "200": {description: All the conditions., content: {application/json: {schema: {$ref: "#/components/schemas/Conditions"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/endpoints:
    get:
      operationId: listEndpoints
      tags: [admin]
      summary: List the endpoints to which functions may send HTTP requests, without their secrets.
      responses:
        "200": {description: The endpoints., content: {application/json: {schema: {$ref: "#/components/schemas/Endpoints"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/endpoints/{endpoint}:
    parameters:
      - {name: endpoint, in: path, required: true, schema: {type: string}}
    put:
      operationId: setEndpoint
      tags: [admin]
      summary: Add an endpoint, or replace its settings. An edge refuses this.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: {type: string}
                headers: {type: object, additionalProperties: {type: string}}
                signing_secrets: {type: array, maxItems: 2, items: {type: string}, description: "With none, it keeps those that it has, or is given one."}
                oauth: {type: object, description: "Credentials with which regionals get and renew the requests' bearer tokens. Their type is service_account, client_credentials or apple."}
                scopes: {type: array, items: {type: string}}
      responses:
        "200": {description: "The endpoint, with its signing secrets.", content: {application/json: {schema: {$ref: "#/components/schemas/Endpoint"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeEndpoint
      tags: [admin]
      summary: Forget an endpoint and its secrets.
      responses:
        "200": {description: The endpoints., content: {application/json: {schema: {$ref: "#/components/schemas/Endpoints"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/requests/release:
    post:
      operationId: releaseRequests
      tags: [admin]
      summary: Let a cluster that has been restored send HTTP requests again.
      responses:
        "200": {description: The endpoints., content: {application/json: {schema: {$ref: "#/components/schemas/Endpoints"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/players:
    get:
      operationId: getPlayerSettings
      tags: [admin]
      summary: Say how players log in, and how much each may do.
      responses:
        "200": {$ref: "#/components/responses/Players"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPlayerSettings
      tags: [admin]
      summary: Change the settings that the body names, on every node. Null stands for a setting's default.
      parameters:
        - {name: replace, in: query, schema: {type: boolean}, description: "Give the settings that are left out their defaults."}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Players"}}}}
      responses:
        "200": {$ref: "#/components/responses/Players"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/players/lockouts:
    get:
      operationId: getLockouts
      tags: [admin]
      summary: Say whether the game is closed, and who is banned.
      responses:
        "200": {description: The lockouts., content: {application/json: {schema: {$ref: "#/components/schemas/Lockouts"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeLockouts
      tags: [admin]
      summary: Close or open the game, or begin or end bans. It answers once the nodes in reach have heard.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                close: {$ref: "#/components/schemas/Closure"}
                open: {type: boolean}
                ban: {$ref: "#/components/schemas/Bans"}
                unban: {type: array, items: {type: string}}
      responses:
        "200": {description: The lockouts., content: {application/json: {schema: {$ref: "#/components/schemas/Lockouts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/config:
    get:
      operationId: getConfig
      tags: [admin]
      summary: Give the values that any call can read.
      responses:
        "200": {description: The config., content: {application/json: {schema: {$ref: "#/components/schemas/Config"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeConfig
      tags: [admin]
      summary: Unset some names and then set some, all at once. It answers once the nodes in reach have heard.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                unset: {type: array, items: {type: string}}
                set:
                  type: array
                  items: {allOf: [{$ref: "#/components/schemas/ConfigValue"}, {type: object, required: [name], properties: {name: {type: string}}}]}
      responses:
        "200": {description: The config., content: {application/json: {schema: {$ref: "#/components/schemas/Config"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    post:
      operationId: mintToken
      tags: [admin]
      summary: Make a player's token for development.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenOrder"}}}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials:
    get:
      operationId: listCredentials
      tags: [admin]
      summary: List the credentials that have a token.
      responses:
        "200": {description: Their names., content: {application/json: {schema: {$ref: "#/components/schemas/Credentials"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addCredential
      tags: [admin]
      summary: Make a token that may call any method, or one that may read the metrics. It is a conflict if the name is in use.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewCredential"}}}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials/{credential}:
    delete:
      operationId: removeCredential
      tags: [admin]
      summary: End a token that was added.
      parameters:
        - {name: credential, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials/{credential}/rotate:
    post:
      operationId: rotateCredential
      tags: [admin]
      summary: Replace a token and give the new one, or renew every node's certificate.
      parameters:
        - {name: credential, in: path, required: true, schema: {type: string}, description: "admin, edge-join, regional-join, certificates, or one that was added."}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      tags: [open]
      summary: Say whether the node is ready for calls.
      security: []
      responses:
        "200": {description: It is., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [admin]
      summary: Give the node's Prometheus metrics.
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/targets:
    get:
      operationId: listTargets
      tags: [admin]
      summary: List the nodes for Prometheus's HTTP service discovery.
      responses:
        "200":
          description: A group for each node that is not removed.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [targets, labels]
                  properties:
                    targets: {type: array, items: {type: string}}
                    labels: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      tags: [open]
      summary: Give this file.
      security: []
      responses:
        "200": {description: This file., content: {application/yaml: {}}}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: "The admin token, or a player's JWT."}
  parameters:
    reader: {name: reader, in: path, required: true, schema: {type: string}}
    function: {name: function, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    group: {name: group, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
  responses:
    FeedStatus:
      description: The feed as it is now.
      content:
        application/json:
          schema:
            type: object
            required: [keep_seconds, max_bytes, bytes, readers]
            properties:
              keep_seconds: {$ref: "#/components/schemas/Count"}
              max_bytes: {$ref: "#/components/schemas/Count"}
              bytes: {$ref: "#/components/schemas/Count"}
              silent_shards: {type: integer, description: Those that gave no answer. The numbers leave them out.}
              readers:
                type: array
                items:
                  type: object
                  required: [name, behind_bytes, percent_held]
                  properties:
                    name: {type: string}
                    behind_bytes: {$ref: "#/components/schemas/Count"}
                    percent_held: {type: integer, description: Of the fullest shard's room. At 100 that takes no more changes.}
                    dropped: {type: boolean}
    Problem: {description: A refusal or a failure., content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
    Done: {description: It is done., content: {application/json: {schema: {type: object}}}}
    Deployment: {description: The current version., content: {application/json: {schema: {$ref: "#/components/schemas/Deployment"}}}}
    Players: {description: "The settings, with defaults filled in.", content: {application/json: {schema: {$ref: "#/components/schemas/Players"}}}}
    Token: {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
  schemas:
    Name: {type: string, minLength: 1, maxLength: 512}
    Bytes: {type: string, format: binary}
    Decimal: {type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit number.}
    Count: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Names: {type: array, items: {type: string}}
    Level: {type: string, enum: [strict, bounded, causal]}
    Standing: {type: string, enum: [active, draining, removed]}
    Problem:
      type: object
      required: [title, status, code, detail, applied]
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [bad_request, unauthenticated, forbidden, not_found, conflict, stale_id, out_of_turn, request_expired, session_lost, feed_gap, too_large, function_error, overloaded, no_quorum, stale, session_behind, timeout]
        detail: {type: string}
        applied: {type: string, enum: ["no", unknown], description: "Whether this request has changed state, or ever will."}
        stamp_ms: {type: integer, description: "With stale_id: the date of the stamp that the request ID is below, in Unix milliseconds"}
        retry_after_ms: {type: integer, description: "How long an overloaded node asks to be sent no call to this group, or until a lower bound can be deployed."}
    Entry:
      type: object
      required: [name, url, kind, metro, domain, lat, lon]
      properties:
        name: {type: string}
        url: {type: string}
        kind: {type: string, enum: [edge, regional]}
        metro: {type: string}
        domain: {type: string}
        lat: {type: number}
        lon: {type: number}
    Entries:
      type: object
      required: [time, entries]
      properties:
        time: {type: integer, format: int64, description: "The cluster's clock, in Unix milliseconds."}
        entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
    GroupLevel: {type: object, required: [consistency], properties: {consistency: {$ref: "#/components/schemas/Level"}}}
    Destination: {type: object, required: [to], properties: {to: {type: string}}}
    Conditions:
      type: object
      properties:
        radio_ms: {type: number, minimum: 0, maximum: 1000}
        outage_share: {type: number, minimum: 0, maximum: 0.2}
    Hold: {type: object, required: [for_ms], properties: {for_ms: {type: integer, minimum: 0, maximum: 86400000}}}
    Reviewed:
      type: object
      required: [count]
      properties:
        count: {$ref: "#/components/schemas/Count"}
        ids: {$ref: "#/components/schemas/Names"}
        next: {type: string, description: Absent on the last page.}
        failed:
          type: array
          items:
            type: object
            required: [id, kind, to, method, argument, cause, version, attempts, since]
            properties:
              id: {type: string}
              kind: {type: string, enum: [message, request, timer, write, writes]}
              to: {type: object, required: [function, group], properties: {function: {type: string}, group: {type: string}}}
              timer: {type: string}
              site: {type: string, description: The node that took a kept write.}
              player: {type: string, description: "Who made a kept write, if a player did."}
              changes: {type: string, description: "A line for each change of a kept write whose call an earlier release didn't store."}
              method: {type: string}
              argument: {type: string}
              argument_base64: {type: string, description: In place of an argument that isn't UTF-8.}
              cause: {type: string}
              version: {$ref: "#/components/schemas/Count"}
              attempts: {$ref: "#/components/schemas/Count"}
              since: {type: string, format: date-time}
    FailingGroups:
      type: object
      required: [groups, silent]
      properties:
        groups:
          type: array
          items:
            type: object
            required: [function, group, failed]
            properties: {function: {type: string}, group: {type: string}, failed: {$ref: "#/components/schemas/Count"}}
        next: {type: string, description: Absent on the last page.}
        silent: {$ref: "#/components/schemas/Names"}
    Backlog:
      type: object
      description: Messages that have neither run nor failed. Absent if there are none.
      required: [messages, oldest_ms, from, to]
      properties:
        messages: {$ref: "#/components/schemas/Count"}
        oldest_ms: {$ref: "#/components/schemas/Count"}
        from: {type: string, description: The sender of the oldest.}
        to: {type: string, description: Its receiver.}
    Endpoint:
      type: object
      required: [name, origin]
      properties:
        name: {type: string}
        origin: {type: string}
        headers: {$ref: "#/components/schemas/Names"}
        signing_secrets: {type: array, items: {type: string}}
    Endpoints:
      type: object
      required: [endpoints, held, at_edge]
      properties:
        endpoints: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        held: {type: boolean, description: "No request leaves, since a restore."}
        at_edge: {type: boolean, description: The node that answers must be sent no secrets.}
    GroupPage:
      type: object
      required: [groups, next]
      properties:
        groups: {$ref: "#/components/schemas/Names"}
        next: {type: string, description: Empty on the last page.}
    GroupInfo:
      type: object
      required: [consistency, owner, replicas, copies, moves, bytes, epoch, version, request_records, recent_moves]
      properties:
        consistency: {$ref: "#/components/schemas/Level"}
        owner: {type: string}
        replicas: {$ref: "#/components/schemas/Names"}
        backstop: {type: string, description: "A regional that keeps the group's state, and doesn't vote."}
        copies: {$ref: "#/components/schemas/Names"}
        moves: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
        request_records: {$ref: "#/components/schemas/Count"}
        waiting: {$ref: "#/components/schemas/Backlog"}
        recent_moves: {$ref: "#/components/schemas/Moves"}
    Moves:
      type: array
      items:
        type: object
        required: [group, at, from, to, reason]
        properties:
          group: {type: object, required: [function, group], properties: {function: {type: string}, group: {type: string}}}
          at: {$ref: "#/components/schemas/Time"}
          from: {type: string}
          to: {type: string}
          reason: {type: string}
    Text:
      description: A string, or the bytes of one that isn't UTF-8.
      oneOf: [{type: string}, {type: object, required: [base64], properties: {base64: {type: string, format: byte}}}]
    Key:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Text"}
        value: {$ref: "#/components/schemas/Text"}
        count: {type: integer, format: int64}
        expires: {type: string, format: date-time}
        deleted: {type: boolean}
    Contents:
      type: object
      required: [keys]
      properties:
        consistency: {$ref: "#/components/schemas/Level"}
        version: {$ref: "#/components/schemas/Count"}
        function_version: {$ref: "#/components/schemas/Count"}
        migrations: {$ref: "#/components/schemas/Names", description: The named steps that the keys have had.}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        timers:
          type: array
          items:
            type: object
            required: [name, method, at]
            properties:
              name: {$ref: "#/components/schemas/Text"}
              method: {type: string}
              argument: {$ref: "#/components/schemas/Text"}
              at: {type: string, format: date-time}
              every_ms: {$ref: "#/components/schemas/Count"}
    Change:
      type: object
      required: [group, version, time, function_version, keys]
      properties:
        group: {type: string}
        version: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time}
        method: {type: string}
        caller: {type: string, description: "admin, player:ID, group:FUNCTION/GROUP or timer:NAME"}
        function_version: {$ref: "#/components/schemas/Count"}
        staged: {type: boolean, description: The group ran that version's staged code.}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        gap: {type: boolean, description: The group's writes before this one were not all reported.}
        reset: {type: boolean, description: The group has no keys but these.}
        partial: {type: boolean, description: More of the group's keys follow.}
    ChangePage:
      type: object
      required: [changes, cursor]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {type: string}
        more: {type: boolean, description: The next page can be read at once.}
        gap: {type: boolean, description: "Changes are missing, as accept_gap has allowed."}
        silent_shards: {type: integer, description: Their changes come in later pages.}
    Deployment:
      type: object
      required: [name, version, code, manifest]
      properties:
        name: {type: string}
        version: {$ref: "#/components/schemas/Count"}
        recent: {type: boolean, description: Absent from a version that the first or the second release deployed.}
        listed: {type: boolean, description: Absent from a version that was deployed before cluster version 8.}
        unaware: {$ref: "#/components/schemas/Names", description: "In the answer to a deploy that narrows access, the nodes that may not have heard of it."}
        left: {$ref: "#/components/schemas/Names", description: "In the first function of an answer: those of the module that a deploy didn't ship, or that go on running it after its rollback or withdrawal."}
        code: {type: object, required: [module, export], properties: {module: {type: string}, export: {type: string}}}
        rollback: {type: boolean, description: A rollback or a restore made it.}
        stage:
          type: object
          description: Other code, which a share of the groups run.
          required: [code, share]
          properties:
            code: {type: object, required: [module, export], properties: {module: {type: string}, export: {type: string}}}
            share: {type: number}
            added: {$ref: "#/components/schemas/Names", description: The methods that only it has.}
        manifest:
          type: object
          required: [consistency, methods]
          properties:
            consistency: {$ref: "#/components/schemas/Level"}
            attendance:
              type: object
              description: "Players who watch this read join and leave. The methods `$attendance.joined` and `$attendance.left` are told."
              required: [watch]
              properties:
                watch: {type: string}
                grace_ns: {$ref: "#/components/schemas/Count"}
            bound_ns: {$ref: "#/components/schemas/Count"}
            feed: {type: boolean}
            feed_readers: {$ref: "#/components/schemas/Names"}
            lifespan_ns: {type: integer}
            local_keys: {type: string, description: "The prefix of the keys that a cut-off site may write"}
            migrations: {$ref: "#/components/schemas/Names", description: "The steps that convert a group's state, in order. Each is also a method, with `$` before its name."}
            methods:
              type: object
              additionalProperties:
                type: object
                required: [write, access]
                properties:
                  write: {type: boolean}
                  access: {type: integer, enum: [0, 1, 2], description: "No player, the group's own player, any player."}
    Functions: {type: object, required: [functions], properties: {functions: {type: array, items: {$ref: "#/components/schemas/Deployment"}}}}
    NextBound: {type: object, required: [bound_ns], properties: {bound_ns: {type: integer, format: int64, minimum: 100000000, maximum: 3600000000000}}}
    Rollback: {type: object, properties: {version: {type: integer, format: int64, description: "By default, the code before the current, but none that a rollback has left."}}}
    Member:
      allOf:
        - $ref: "#/components/schemas/Entry"
        - type: object
          required: [cores, memory_mib, address, incarnation, standing]
          properties:
            cores: {type: integer}
            memory_mib: {type: integer}
            address: {type: string, description: For peers.}
            versions: {type: object, description: The cluster versions at which its release can work., properties: {oldest: {type: integer}, latest: {type: integer}}}
            incarnation: {type: integer, format: int64, description: Rises with each new disk.}
            revision: {type: integer, format: int64, description: Rises with each change of standing.}
            given_up_at: {type: integer, format: int64, description: "When a regional's disk was last retired without a drain, in Unix milliseconds."}
            handed_over: {type: integer, format: int64, description: The last incarnation that was removed after a whole drain.}
            vacated: {type: integer, format: int64, description: The last incarnation that was removed after the root had recorded the end of its drain.}
            vacated_before: {type: integer, format: int64, description: Bit n says the same of the incarnation that is n before that.}
            closed: {type: integer, format: int64, description: Those of these incarnations that can hide no group with a minted name.}
            standing: {$ref: "#/components/schemas/Standing"}
    ClusterVersion:
      type: object
      required: [version]
      properties:
        version: {type: integer}
        barred: {type: array, items: {type: string}, description: Nodes that stay out until they are upgraded.}
    Members: {type: object, required: [members], properties: {members: {type: array, items: {$ref: "#/components/schemas/Member"}}}}
    NewStanding:
      type: object
      required: [standing]
      properties:
        standing: {$ref: "#/components/schemas/Standing"}
        if_incarnation: {type: integer, format: int64, description: Refuse with 409 unless the member still has this incarnation.}
        if_revision: {type: integer, format: int64, description: Refuse with 409 unless the member still has this revision.}
        drained: {type: boolean, description: "With a removal: the node's status has shown that it is draining and holds nothing, so no backup need doubt what it held."}
        dead: {type: boolean, description: "With a removal: refuse with 409 if any node hears this one, or if groups would lose their majority for good."}
        lose_groups: {type: boolean, description: "With dead: give those groups up."}
    Tally: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
    ClusterStatus:
      type: object
      required: [time, nodes]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        restore: {$ref: "#/components/schemas/RestoreProgress"}
        closure: {$ref: "#/components/schemas/Closure"}
    RestoreProgress:
      type: object
      description: Unless functions are `closed`, all but `barrier` lapses after a day, as a restore's holds do.
      properties:
        backup: {$ref: "#/components/schemas/Time"}
        stage: {type: string, enum: [closing, importing, releasing, ended]}
        failed: {$ref: "#/components/schemas/Count"}
        barrier: {type: integer, description: That of the step which noted this. The node sets it.}
        ahead:
          type: object
          additionalProperties: {type: integer}
          description: For each function that has gone back across a migration which some groups may have had, the version that they need.
        mendable: {type: boolean, description: Another run may restore some of the groups that failed.}
        closed: {$ref: "#/components/schemas/Names"}
    FunctionUsage:
      type: object
      description: What a function has cost a node since that started.
      required: [name, loads, reloads, load_ns, methods]
      properties:
        name: {type: string}
        counted_from: {$ref: "#/components/schemas/Count", description: "The version that was current when the node started, or the first."}
        loads: {$ref: "#/components/schemas/Count"}
        reloads: {$ref: "#/components/schemas/Count"}
        load_ns: {$ref: "#/components/schemas/Count"}
        methods:
          type: array
          items:
            type: object
            required: [name, runs, fuel, cpu_ns, queued, wait_ns, restarts, refused]
            properties:
              name: {type: string}
              runs: {$ref: "#/components/schemas/Count"}
              fuel: {$ref: "#/components/schemas/Count"}
              cpu_ns: {$ref: "#/components/schemas/Count"}
              queued: {$ref: "#/components/schemas/Count"}
              wait_ns: {$ref: "#/components/schemas/Count"}
              restarts: {$ref: "#/components/schemas/Count"}
              refused: {$ref: "#/components/schemas/Count"}
              most_scanned: {$ref: "#/components/schemas/Count"}
              versions: {type: array, items: {type: object}, description: "Of the last few to run: version, staged, runs, crashes and refusals."}
    ConfigValue:
      type: object
      required: [value]
      properties:
        value: {nullable: true, description: Any JSON.}
        from: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
    Config:
      type: object
      required: [time, config]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        config:
          type: object
          description: Of a name's values, the last that covers a time holds then.
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/ConfigValue"}}
        unaware: {type: array, items: {type: string}, description: The nodes that may not have heard of a change.}
    Closure: {type: object, properties: {message: {type: string}, except: {type: array, maxItems: 100, items: {type: string}}}}
    Bans:
      type: array
      items: {type: object, required: [player], properties: {player: {type: string}, until: {$ref: "#/components/schemas/Time"}, reason: {type: string}}}
    Lockouts:
      type: object
      required: [bans]
      properties:
        closure: {$ref: "#/components/schemas/Closure"}
        bans: {$ref: "#/components/schemas/Bans"}
        unaware: {type: array, items: {type: string}, description: The nodes that may not have heard of a change.}
    Crashing:
      type: array
      description: The methods whose version in use has crashed in the last five minutes.
      items:
        type: object
        required: [function, method, version, crashes, ago_ns, cause]
        properties:
          function: {type: string}
          method: {type: string}
          version: {$ref: "#/components/schemas/Count"}
          staged: {type: boolean}
          crashes: {$ref: "#/components/schemas/Count"}
          ago_ns: {$ref: "#/components/schemas/Count"}
          cause: {type: string}
    LoggedCalls:
      type: object
      required: [calls]
      properties:
        silent: {type: array, items: {type: string}, description: "The nodes that gave no answer, whose calls are missing."}
        calls:
          type: array
          items:
            type: object
            required: [time, entry, function, group, method, caller, outcome, ms]
            properties:
              time: {$ref: "#/components/schemas/Time"}
              entry: {type: string}
              node: {type: string, description: That answered.}
              function: {type: string}
              group: {type: string}
              method: {type: string}
              version: {$ref: "#/components/schemas/Count"}
              caller: {type: string}
              request_id: {type: string}
              outcome: {type: string, enum: [late, refused, crashed, failed]}
              code: {type: string}
              cause: {type: string}
              path: {type: array, items: {type: string}}
              ms: {type: number}
              parts_ms: {type: object, additionalProperties: {type: number}, description: "Where that time went, if the call was timed."}
              repeats: {type: integer, description: "Its caller's calls that were turned away in the next second, as overloaded."}
    NodeStatus:
      allOf:
        - $ref: "#/components/schemas/Member"
        - type: object
          properties:
            error: {type: string, description: Why the node gave no status.}
            revoked: {type: boolean, description: Its name is shut out for good.}
            outdated: {$ref: "#/components/schemas/Names"}
            sent: {$ref: "#/components/schemas/Tally"}
            received: {$ref: "#/components/schemas/Tally"}
            usage:
              type: object
              properties:
                loading: {$ref: "#/components/schemas/Count"}
                crashing: {$ref: "#/components/schemas/Crashing"}
                functions: {type: array, items: {$ref: "#/components/schemas/FunctionUsage"}}
            process:
              type: object
              required: [version, cpu_seconds, rss_bytes, peak_rss_bytes, sockets]
              properties:
                version: {type: string}
                cpu_seconds: {type: number}
                rss_bytes: {$ref: "#/components/schemas/Count"}
                peak_rss_bytes: {$ref: "#/components/schemas/Count"}
                sockets: {$ref: "#/components/schemas/Count"}
                certificate_expires: {$ref: "#/components/schemas/Time"}
                certificate_issuer: {type: string, description: "Whose end that is, unless it is the node's own."}
                certificate_fault: {type: string}
                disk_bytes: {type: integer}
                disk_free_bytes: {type: integer}
                file_limit: {type: integer}
                client_files: {type: integer}
                login_keys_failure: {type: object, properties: {since: {$ref: "#/components/schemas/Time"}, cause: {type: string}}}
            status:
              type: object
              required: [ready, isolated, down, awaiting, seats, owned, resident, copies, under_strength, in_flight, recent_moves, counters]
              properties:
                ready: {type: boolean}
                cluster_version: {type: integer}
                barred: {type: string, description: Why its release can take no part in the cluster.}
                isolated: {type: boolean}
                down: {$ref: "#/components/schemas/Names"}
                awaiting: {$ref: "#/components/schemas/Names"}
                unexcused: {$ref: "#/components/schemas/Names"}
                catalog: {$ref: "#/components/schemas/Count"}
                seats: {$ref: "#/components/schemas/Count"}
                owned: {$ref: "#/components/schemas/Count"}
                resident: {$ref: "#/components/schemas/Count"}
                copies: {$ref: "#/components/schemas/Count"}
                under_strength: {$ref: "#/components/schemas/Count"}
                failed: {$ref: "#/components/schemas/Count"}
                waiting: {$ref: "#/components/schemas/Backlog"}
                draining: {type: boolean}
                sheets: {$ref: "#/components/schemas/Count"}
                streams: {$ref: "#/components/schemas/Count"}
                unfed: {type: integer}
                in_flight: {$ref: "#/components/schemas/Count"}
                sync_us: {$ref: "#/components/schemas/Count"}
                clock_ahead_ms: {type: integer, description: How far its clock is beyond the cluster's time. Absent within a second.}
                feed_holds: {type: array, description: How full its feeds' shards are of changes that a named reader lacks., items: {type: object, properties: {function: {type: string}, reader: {type: string}, percent_held: {type: integer}}}}
                time_lag_ms: {type: integer, description: "How far the cluster's time has yet to catch up with the regionals' clocks, after a stop of every machine."}
                went_back_with: {$ref: "#/components/schemas/Names"}
                stopped_by: {$ref: "#/components/schemas/Names"}
                release: {type: object, description: The versions at which the running program can work., properties: {oldest: {type: integer}, latest: {type: integer}}}
                unchecked: {type: boolean, description: It has yet to read all the replicas that it started with.}
                time_doubt: {type: string, description: Why it refuses the work that needs the time. Absent if it does not.}
                held: {type: string, description: "Why the node, whose store is empty, may not take the place of its last disk. Absent unless it waits."}
                unconfirmed: {type: array, items: {type: string}, description: "A few groups whose state is from the first release, and which no other replica could confirm."}
                drain_awaits: {type: string}
                surveying: {type: boolean, description: Its peers have yet to confirm its replicas after a start.}
                mending: {type: boolean, description: "It has damaged replicas, which are being copied again."}
                stranded: {$ref: "#/components/schemas/Count"}
                some_stranded: {type: array, items: {type: string}}
                disk_hung: {type: boolean}
                unloadable:
                  type: array
                  items: {type: object, required: [function, cause], properties: {function: {type: string}, cause: {type: string}}}
                narrow: {type: array, items: {type: string}}
                undialable: {type: array, items: {type: string}}
                diverted_percent: {type: integer}
                loses_packets: {type: boolean}
                indexes_full: {type: boolean, description: A ranked query has lately scanned since its index had no room.}
                nearest: {type: object, properties: {km: {type: number}, round_trip_ms: {type: number}}}
                nearly_full: {type: array, items: {type: string}}
                recent_moves: {$ref: "#/components/schemas/Moves"}
                counters: {$ref: "#/components/schemas/Tally"}
    Overview:
      type: object
      required: [time, budget_ms, nodes, seconds, moves]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        node: {type: string, description: That gathered it.}
        closure: {$ref: "#/components/schemas/Closure"}
        crashing: {$ref: "#/components/schemas/Crashing"}
        budget_ms: {type: number, description: A call is on time if its entry answered it within this.}
        moves: {$ref: "#/components/schemas/Moves"}
        seconds:
          type: array
          items:
            type: object
            required: [at, calls, on_time]
            properties:
              at: {$ref: "#/components/schemas/Count"}
              calls: {$ref: "#/components/schemas/Count"}
              on_time: {$ref: "#/components/schemas/Count"}
              bulk: {$ref: "#/components/schemas/Count"}
        nodes:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Entry"
              - type: object
                required: [standing, state, owned, seats, calls_per_s, moves_per_s, cores, memory_mib, cpu, rss_bytes]
                properties:
                  standing: {$ref: "#/components/schemas/Standing"}
                  state: {type: string, enum: [up, starting, cut_off, silent]}
                  owned: {$ref: "#/components/schemas/Count"}
                  seats: {$ref: "#/components/schemas/Count"}
                  calls_per_s: {type: number}
                  moves_per_s: {type: number}
                  takeovers_per_s: {type: number}
                  cores: {type: integer}
                  memory_mib: {type: integer}
                  cpu: {type: number, description: Cores in use.}
                  rss_bytes: {$ref: "#/components/schemas/Count"}
    Players:
      type: object
      additionalProperties: false
      properties:
        jwks_url: {nullable: true, type: string, description: Where the login service publishes its keys.}
        jwks: {nullable: true, type: object, description: "The key set itself, instead."}
        issuer: {nullable: true, type: string}
        audience: {nullable: true, type: string}
        origins: {nullable: true, type: array, items: {type: string}}
        calls_per_s: {nullable: true, type: number, minimum: 0, exclusiveMinimum: true, default: 50}
        call_burst: {nullable: true, type: integer, minimum: 0, exclusiveMinimum: true, default: 200}
        groups_per_hour: {nullable: true, type: number, minimum: 0, exclusiveMinimum: true, default: 600}
        group_burst: {nullable: true, type: integer, minimum: 0, exclusiveMinimum: true, default: 50}
    NewCredential: {type: object, required: [name], properties: {name: {type: string, pattern: "^(server|metrics)(_[a-z0-9-]{1,40})?$"}}}
    Credentials:
      type: object
      required: [credentials]
      properties:
        credentials:
          type: array
          items: {type: object, required: [name], properties: {name: {type: string}, changed: {$ref: "#/components/schemas/Time"}}}
        old_certificates: {type: array, items: {type: string}, description: "The nodes that were out during a rotation, and have yet to renew."}
    TokenOrder:
      type: object
      required: [player]
      properties:
        player: {$ref: "#/components/schemas/Name"}
        ttl_s: {type: integer, format: int64, minimum: 1, maximum: 2592000, default: 3600}
    Token:
      type: object
      required: [token]
      properties:
        token: {type: string}
        expires: {$ref: "#/components/schemas/Time"}
