# The HTTP parser's refusals have no CORS header

**Open,** by reading. hyper answers a malformed or overlong request head by itself, before any route sees it, and we know of no way to add a header there.
A page of another origin then sees a network error in place of 400, 414 or 431. The shipped nginx adds the header to every answer.
A fix would have to edit hyper's bytes on the socket, which did not seem worth it for requests that no shipped client makes.
