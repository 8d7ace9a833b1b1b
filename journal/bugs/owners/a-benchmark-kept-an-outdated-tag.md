# A benchmark kept an outdated tag

`bench wide --sets paths` failed at its first write through a detour, with a read-only export. We suspected the detour.

The set wrote with one tag, then through `attach`, and then with the first tag again. A tag names one cache, so `attach`'s writes had outdated it. The product was right.
The later paths now take a new tag. No test had run that set since tags could be outdated, and `TestEveryPathOfWideCanWrite` now does.
