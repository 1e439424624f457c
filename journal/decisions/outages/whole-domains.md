# When a whole domain goes out

## The problem

`commute --outages domains` was 93.5% on time, against a goal of 99.8%. [Its late calls](cheap-outages.md#whole-domains) had three causes:
nobody was left to tell the domain's phones; neighbours had two voters in that domain; and the domain's own groups had lost two of their four edges.

## A lookout

Every client now keeps a third, idle socket to the edge that watches its entry from another domain.
