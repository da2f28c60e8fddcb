# A price that was edited from 100 to 200 became 2

**Decision.** A field's state is the text that was typed. A number is read from it, and never written back. Text that is no whole number in range is refused with a reason.
**Reason.** Each tick draws the page again, and the fields wrote their parsed value back: `00` became `0` with the caret at its start, so the next key made `20`, and `4.5` became `54`.
The tests had only used `fill`, which sets a whole value between two ticks. `typing.test.ts` presses one key a tick in every field.

We rejected an uncontrolled field, since a click on a price in the book must set it. We also left `type="number"`, which drops letters silently and hides its text from the page.
The same test found that each key in an offer's select added another good, and that a pasted name was cut short. The template's page took an empty field for 0.

## Five other wrong answers

| The page said | Cause | Now |
| --- | --- | --- |
| "Your key is being replaced", with no replacement | A record drops a revoked key after 100 ticks, and any held key that the record lacked counted as pending | A key that was once live is never awaited |
| that a revoked device's citizen may have lapsed | the same dropped key | "revoked" if no lapse was possible. Otherwise the record cannot tell, and the page names both |
| "being replaced", after the rejection was shown | A fate that was only looked up ended no wait, since the sending tab may sign anew | It ends the wait and keeps the secret. Signing anew begins the wait again. A first draft forbade signing anew, but the library does that by itself |
| that coins just earned were gifts | A gift counts against the bag while it lies in the vault | It says so, and what to do |
| nothing, when a second key's link left the owner's key in use | That choice is deliberate: all tabs of an address share their keys, so a second key protects nothing there | It says so. That the link then vanished from Keys was reported, and could not be repeated |

An offer that left the record while the page was closed is called accepted only if its maker has not acted since. If another device has acted, the page cannot tell, and says nothing.
