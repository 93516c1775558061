# K14: after a crash, a refusal is reported again as a drop

Status: fixed

The documents stated it as a limit. The server stored only that the event was withdrawn, and the replay after the restart could keep it. The server now stores the kind; [K56](k056-refusal-reported-as-drop.md) has the fix, the tests and the cost. The reason of a repeated outcome may still be a general one.
